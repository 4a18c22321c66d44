package records

import (
	"fmt"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/site/records/source"
)

// patientIDNames holds the field names that identify a person, and never a visit or a specimen.
var patientIDNames = source.Header{
	"patient", "patient_id", "patient_nbr", "patient_num", "patient_number", "pat_id",
	"person_id", "subject_id", "mrn", "medical_record_number",
}

// CheckPatientID returns an error if only the schema says which rows of the input at path belong to
// one patient. The schema comes from outside the hospital, and by naming a visit ID, or no ID, it
// would multiply the privacy loss of every patient who has several rows.
func (m Mapping) CheckPatientID(tableSchema *schema.Schema, path string) error {
	switch {
	case m.PatientID != "" || source.IsFHIR(path):
		return nil
	case tableSchema.OneRowPerPatient:
		return fmt.Errorf("table %q has no patient_id, so it would protect each row separately", tableSchema.Name)
	case patientIDNames.Find(tableSchema.PatientID) == nil:
		return fmt.Errorf("table %q has the patient_id %q, which may identify a visit and not a person",
			tableSchema.Name, tableSchema.PatientID)
	}
	return nil
}
