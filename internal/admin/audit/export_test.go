package audit

import (
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/panel"
)

// LimitKeyBuffer makes the verifier move its keys to disk after keyCount, until the test ends.
func LimitKeyBuffer(t *testing.T, keyCount int) {
	previous := maxBufferedKeyCount
	maxBufferedKeyCount = keyCount
	t.Cleanup(func() { maxBufferedKeyCount = previous })
}

func listUnsavedFields(saved reflect.Type) (names []string) {
	switch saved.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		return listUnsavedFields(saved.Elem())
	case reflect.Struct:
		for _, field := range reflect.VisibleFields(saved) {
			isSkipped := field.Tag.Get("json") == "-" && field.Tag.Get("cbor") == ""
			if field.IsExported() && !isSkipped {
				names = append(names, listUnsavedFields(field.Type)...)
			} else if field.Name != "_" {
				names = append(names, field.Name)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func TestCheckpointSavesEveryFieldThatIsNotRebuilt(t *testing.T) {
	expected := []string{"artifactsByID", "isPolicyChecked", "pending"}
	require.Equal(t, expected, listUnsavedFields(reflect.TypeFor[savedState]()))
	// A savedRelease has every field but the policy.
	require.Equal(t, reflect.TypeFor[panel.State]().NumField()-1, reflect.TypeFor[savedRelease]().NumField())
}
