package simulator

import (
	"math"
	"strconv"
	"sync"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

var courseSchema = sync.OnceValue(func() *schema.Schema {
	return schema.MustParse(`name: stays
kind: course
patient_id: patient_id
time: {name: hour, unit: hour, max: 48}
event: sepsis
columns:
  - {name: age, type: integer, min: 0, max: 110, static: true}
  - {name: sex, type: category, values: [F, M], static: true}
  - {name: heart_rate, type: integer, min: 20, max: 220, unit: /min}
  - {name: mean_pressure, type: integer, min: 20, max: 180, unit: "mm[Hg]"}
  - {name: temperature, type: float, min: 32, max: 42, unit: Cel}
  - {name: lactate, type: float, min: 0.2, max: 30, scale: log, unit: mmol/L}
  - {name: white_cells, type: float, min: 0.5, max: 100, scale: log, unit: 10*3/uL}
  - {name: ventilated, type: category, values: ["0", "1"]}
  - {name: sepsis, type: category, values: ["0", "1"]}`)
})

// CourseSchema returns the schema of table "stays": up to 48 hours of intensive care, and the onset of sepsis.
func CourseSchema() *schema.Schema { return courseSchema() }

// simulateCourses gives each patient a hidden severity, which drifts. It moves the measurements, and makes tests, sepsis
// and a long stay more likely. Sites with an odd index order far more blood tests.
func simulateCourses(tableSchema *schema.Schema, seed uint64, siteIndex, patientCount int) *dataset.Dataset {
	site, random := newLabSite(siteIndex), newRandom(seed, siteIndex, 0)
	testLogOdds := -3.2 + 1.8*float64(siteIndex%2)
	steps := &dataset.Dataset{Schema: tableSchema.DeriveStepSchema(), PatientCount: patientCount}
	steps.Columns = make([][]byte, len(steps.Schema.Columns))
	measure := func(isObserved bool, value float64) float64 {
		if isObserved {
			return value
		}
		return math.NaN()
	}
	for patient := range patientCount {
		steps.PatientIDs = append(steps.PatientIDs, "p"+strconv.Itoa(patient+1))
		age, sex := min(max(site.meanAge+site.ageSpread*random.NormFloat64(), site.minAge), site.maxAge), 1.0
		if random.Float64() < site.femaleFraction {
			sex = 0
		}
		baseline := site.meanSeverity + 0.01*(age-60) + 0.7*random.NormFloat64()
		severity, usualRate, usualPressure := baseline, 82+8*random.NormFloat64(), 84+7*random.NormFloat64()
		ventilated, sepsis := 0.0, 0.0
		for hour := 1; hour <= tableSchema.Course().MaxTime; hour++ {
			if drawEvent(random, -6.4+1.1*severity) {
				sepsis = 1
			}
			severity += 0.1*(baseline+sepsis-severity) + 0.3*random.NormFloat64()
			if drawEvent(random, -4+(1-2*ventilated)*severity+1.5*ventilated) {
				ventilated = 1 - ventilated
			}
			hasVitals, hasBloodTest := random.Float64() < 0.92, drawEvent(random, testLogOdds+0.7*severity)
			for index, value := range []float64{
				float64(hour), age, sex,
				measure(hasVitals, usualRate+9*severity+4*random.NormFloat64()),
				measure(hasVitals, usualPressure-6*severity+5*random.NormFloat64()),
				measure(hasVitals && random.Float64() < 0.35, 37+0.4*severity+0.3*random.NormFloat64()),
				measure(hasBloodTest, math.Exp(0.4+0.4*severity+0.25*random.NormFloat64())),
				measure(hasBloodTest, math.Exp(2.2+0.2*severity+0.3*random.NormFloat64())),
				ventilated, sepsis,
			} {
				code := byte(value)
				if column := &steps.Schema.Columns[index]; column.IsNumeric() {
					code = column.EncodeNumber(value)
				}
				steps.Columns[index] = append(steps.Columns[index], code)
			}
			steps.Patients = append(steps.Patients, uint32(patient))
			if hour >= 6 && drawEvent(random, -2.8-0.6*severity) {
				break
			}
		}
	}
	return steps.ArrangeCourses(tableSchema)
}
