package records

import (
	"encoding/binary"
	"strings"

	"cirrus.example/cirrus/internal/site/records/source"
)

// packedSubject is a source.Subject without ReplacedCells, in a fraction of its memory.
type packedSubject struct {
	// fields holds each string field except EntryID after its length, which is a uvarint.
	fields, entryID                                           string
	line                                                      int
	hasRecordNumber, hasUnverifiedID, hasOnlySubscriberNumber bool
}

func packSubjects(subjects []source.Subject) []packedSubject {
	packed := make([]packedSubject, len(subjects))
	for index, subject := range subjects {
		packed[index] = packSubject(subject)
	}
	return packed
}

func packSubject(subject source.Subject) packedSubject {
	buffer := make([]byte, 0, 256)
	appendFields := func(fields ...string) {
		for _, field := range fields {
			buffer = append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
		}
	}
	appendFields(subject.PatientID, subject.BirthDate, subject.Gender, subject.ReplacedID)
	for _, identifier := range subject.Identifiers {
		appendFields(identifier.System, identifier.Value, identifier.Assigner, identifier.AssignerReference)
	}
	fields, entryID := string(buffer), strings.Clone(subject.EntryID)
	if entryID == subject.PatientID { // As in a bulk export, which then needs only one allocation for each patient.
		entryID = fields[strings.Index(fields, entryID):][:len(entryID)]
	}
	return packedSubject{
		fields, entryID, subject.Line,
		subject.HasRecordNumber, subject.HasUnverifiedID, subject.HasOnlySubscriberNumber,
	}
}

func (p packedSubject) unpackSubject() source.Subject {
	reader := strings.NewReader(p.fields)
	readField := func() string {
		length, _ := binary.ReadUvarint(reader) // packSubject wrote it.
		rest := p.fields[len(p.fields)-reader.Len():]
		reader.Reset(rest[length:])
		return rest[:length]
	}
	subject := source.Subject{
		PatientID:               readField(),
		EntryID:                 p.entryID,
		BirthDate:               readField(),
		Gender:                  readField(),
		ReplacedID:              readField(),
		Line:                    p.line,
		HasRecordNumber:         p.hasRecordNumber,
		HasUnverifiedID:         p.hasUnverifiedID,
		HasOnlySubscriberNumber: p.hasOnlySubscriberNumber,
	}
	for reader.Len() > 0 {
		subject.Identifiers = append(subject.Identifiers, source.Identifier{
			System: readField(), Value: readField(), Assigner: readField(), AssignerReference: readField(),
		})
	}
	return subject
}

// isCopyOf ignores the line.
func (p packedSubject) isCopyOf(other packedSubject) bool {
	p.line = other.line
	return p == other
}
