package records

import (
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/site/records/source"
)

func TestPackedSubjectKeepsEveryField(t *testing.T) {
	subject := source.Subject{
		Line: 7, EntryID: "entry", PatientID: "\x00\xff", BirthDate: "1960", Gender: "male", ReplacedID: "replaced",
		HasRecordNumber: true, HasUnverifiedID: true, HasOnlySubscriberNumber: true,
		Identifiers: []source.Identifier{
			{System: "system", Value: strings.Repeat("7", 300), Assigner: "display", AssignerReference: "1"}, {},
		},
	}
	for _, value := range []reflect.Value{reflect.ValueOf(subject), reflect.ValueOf(subject.Identifiers[0])} {
		for index := range value.NumField() {
			name := value.Type().Field(index).Name
			require.Equal(t, name == "ReplacedCells", value.Field(index).IsZero(), name)
		}
	}
	require.Equal(t, subject, packSubject(subject).unpackSubject())
	require.Equal(t, source.Subject{}, packSubject(source.Subject{}).unpackSubject())
}
