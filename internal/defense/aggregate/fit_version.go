package aggregate

import (
	"github.com/fxamacker/cbor/v2"

	"cirrus.example/cirrus/internal/format/codec"
)

// FitVersion identifies the algorithms of kind.FitView. Raise it in each release that changes one of them:
// storage nodes then refit every model with a lower value. See journal/consensus-refits.md.
const FitVersion = 7

// fitVersionKey is a field of every model format's body. Load ignores it, in earlier releases too.
const fitVersionKey = "fit_version"

type modelRecord = codec.Record[map[string]cbor.RawMessage]

// AddFitVersion returns the output of Model.Marshal with fitVersion recorded in it.
func AddFitVersion(encoded []byte, fitVersion int) ([]byte, error) {
	var record modelRecord
	if err := codec.Unmarshal(encoded, &record); err != nil {
		return nil, err
	}
	record.Body[fitVersionKey] = codec.Marshal(fitVersion)
	return codec.Marshal(record), nil
}

// ReadFitVersion returns the value that AddFitVersion recorded in a model of any format version.
// Releases 0.1.0 and 0.2.0 recorded none, which reads as zero.
func ReadFitVersion(encoded []byte) (fitVersion int, err error) {
	var record modelRecord
	if err = codec.Unmarshal(encoded, &record); err == nil && record.Body[fitVersionKey] != nil {
		err = codec.Unmarshal(record.Body[fitVersionKey], &fitVersion)
	}
	return fitVersion, err
}
