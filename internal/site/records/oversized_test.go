package records

import (
	"strings"
	"testing"
)

func TestLargeAttachmentFailsNoRead(t *testing.T) {
	attachment := `{"resourceType":"DocumentReference","data":"` + strings.Repeat("A", 257<<20) + `"}`
	newFHIRFixture(attachment).requireResult(t, fhirRows, "censored crp 1", "ignored_resource 1")
}
