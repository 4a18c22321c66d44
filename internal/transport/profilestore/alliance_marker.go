package profilestore

import (
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
)

// AllianceMarkerFile is in DataDirectory.
const AllianceMarkerFile = "alliance"

var allianceMarkerFormat = codec.Format{Name: "cirrus alliance marker", Version: 1}

type allianceMarker struct {
	AllianceID string
	// Digest covers AllianceID, so that a corrupt marker does not name another alliance.
	Digest digest.Digest
}

// ReadAllianceMarker returns the alliance whose data DataDirectory holds, or "" for a marker that is missing,
// unreadable or corrupt.
func ReadAllianceMarker(directory string) (allianceID string) {
	var marker allianceMarker
	encoded, err := os.ReadFile(filepath.Join(directory, DataDirectory, AllianceMarkerFile))
	if err != nil || allianceMarkerFormat.Unmarshal(encoded, &marker) != nil ||
		marker.Digest != digest.Sum([]byte(marker.AllianceID)) {
		return ""
	}
	return marker.AllianceID
}

// WriteAllianceMarker marks the existing DataDirectory as that of allianceID.
func WriteAllianceMarker(directory, allianceID string) error {
	encoded := allianceMarkerFormat.Marshal(allianceMarker{allianceID, digest.Sum([]byte(allianceID))})
	return durable.WriteFileAsDirectoryOwner(filepath.Join(directory, DataDirectory, AllianceMarkerFile), encoded)
}
