package simulator

import (
	"fmt"
	"strings"
	"sync"

	"cirrus.example/cirrus/internal/format/schema"
)

// The latent factors of a patient, each with roughly unit variance.
const (
	inflammation = iota
	hypoperfusion
	renal
	hepatic
	anemia
	metabolic
	electrolyte
	factorCount
)

// The panels. The tests of one panel are ordered together, so they are missing together.
const (
	vitalSigns = iota
	bloodCount
	chemistry
	liverPanel
	coagulation
	bloodGas
	infectionMarkers
	cardiacMarkers
	diabetesPanel
	panelCount
)

// panelLogOdds is the log-odds that each panel is ordered for an average patient.
var panelLogOdds = [panelCount]float64{4, 2.6, 2.6, 0.7, 0, -0.6, -0.2, -2.3, -1.3}

// analyte is one measurement: median + spread*z on a linear scale, or median*exp(spread*z) on a
// log scale, where z is the sum of the weighted factors and independent noise.
type analyte struct {
	name, unit, scale string
	columnType        schema.Type
	min, max          float64
	median, spread    float64
	panel             int
	weights           factors
}

type factors [factorCount]float64

var analytes = []analyte{
	{
		"heart_rate",
		"/min",
		"linear",
		"integer",
		20,
		250,
		82,
		15,
		vitalSigns,
		factors{inflammation: .4, hypoperfusion: .45},
	},
	{
		"respiratory_rate",
		"/min",
		"linear",
		"integer",
		4,
		60,
		18,
		4,
		vitalSigns,
		factors{inflammation: .35, hypoperfusion: .4},
	},
	{
		"systolic_pressure",
		"mmHg",
		"linear",
		"integer",
		40,
		260,
		124,
		19,
		vitalSigns,
		factors{hypoperfusion: -.6, metabolic: .3},
	},
	{"temperature", "Cel", "linear", "float", 25, 50.4, 37, .7, vitalSigns, factors{inflammation: .65}},
	{"white_cells", "10^9/L", "log", "float", .1, 200, 8.5, .42, bloodCount, factors{inflammation: .8}},
	{"neutrophils", "10^9/L", "log", "float", .05, 150, 5.8, .55, bloodCount, factors{inflammation: .88}},
	{"lymphocytes", "10^9/L", "log", "float", .02, 50, 1.5, .5, bloodCount, factors{inflammation: -.5}},
	{"hemoglobin", "g/dL", "linear", "float", 2, 27.4, 12.6, 2, bloodCount, factors{anemia: -.96}},
	{"hematocrit", "%", "linear", "integer", 8, 75, 38, 5.8, bloodCount, factors{anemia: -.95}},
	{
		"platelets",
		"10^9/L",
		"log",
		"integer",
		5,
		1500,
		230,
		.38,
		bloodCount,
		factors{hepatic: -.35, hypoperfusion: -.25},
	},
	{"sodium", "mmol/L", "linear", "integer", 100, 180, 139, 3.8, chemistry, factors{electrolyte: .85}},
	{"potassium", "mmol/L", "linear", "float", 1.5, 9, 4.1, .5, chemistry, factors{renal: .45}},
	{"chloride", "mmol/L", "linear", "integer", 65, 145, 103, 4.5, chemistry, factors{electrolyte: .8}},
	{
		"bicarbonate",
		"mmol/L",
		"linear",
		"integer",
		3,
		55,
		24,
		3.6,
		chemistry,
		factors{hypoperfusion: -.55, renal: -.25},
	},
	{"urea_nitrogen", "mg/dL", "log", "integer", 1, 250, 17, .55, chemistry, factors{renal: .85}},
	{"creatinine", "mg/dL", "log", "float", .1, 20, .95, .48, chemistry, factors{renal: .92}},
	{"glucose", "mg/dL", "log", "integer", 15, 1200, 116, .3, chemistry, factors{metabolic: .75, inflammation: .15}},
	{"calcium", "mg/dL", "linear", "float", 4, 16, 9, .6, chemistry, factors{inflammation: -.3, hepatic: -.25}},
	{"albumin", "g/dL", "linear", "float", .5, 6.5, 3.7, .6, liverPanel, factors{inflammation: -.4, hepatic: -.4}},
	{"bilirubin", "mg/dL", "log", "float", .05, 50, .6, .7, liverPanel, factors{hepatic: .7}},
	{"alt", "U/L", "log", "integer", 2, 5000, 26, .75, liverPanel, factors{hepatic: .86}},
	{"ast", "U/L", "log", "integer", 2, 5000, 29, .7, liverPanel, factors{hepatic: .85, hypoperfusion: .12}},
	{"alkaline_phosphatase", "U/L", "log", "integer", 10, 2000, 85, .45, liverPanel, factors{hepatic: .5}},
	{"inr", "", "log", "float", .6, 12, 1.12, .17, coagulation, factors{hepatic: .5, hypoperfusion: .3}},
	{"d_dimer", "mg/L", "log", "float", .05, 60, .8, 1, coagulation, factors{inflammation: .45, hypoperfusion: .3}},
	{"ph", "", "linear", "float", 6.7, 7.8, 7.39, .06, bloodGas, factors{hypoperfusion: -.6, renal: -.2}},
	{"pco2", "mmHg", "linear", "integer", 10, 130, 40, 7, bloodGas, factors{hypoperfusion: -.3}},
	{"lactate", "mmol/L", "log", "float", .1, 30, 1.4, .55, bloodGas, factors{hypoperfusion: .85}},
	{"crp", "mg/L", "log", "float", .1, 600, 14, 1.3, infectionMarkers, factors{inflammation: .85}},
	{
		"procalcitonin",
		"ng/mL",
		"log",
		"float",
		.01,
		200,
		.2,
		1.4,
		infectionMarkers,
		factors{inflammation: .7, hypoperfusion: .25},
	},
	{"troponin", "ng/L", "log", "float", 1, 50000, 14, 1.3, cardiacMarkers, factors{hypoperfusion: .4, renal: .35}},
	{"hba1c", "%", "log", "float", 3, 20, 5.9, .16, diabetesPanel, factors{metabolic: .88}},
}

// The indexes of the lab columns. The label follows the analytes.
const (
	ageColumn = iota
	sexColumn
	firstAnalyteColumn
)

var labSchema = sync.OnceValue(func() *schema.Schema {
	var document strings.Builder
	document.WriteString(`name: labs
kind: table
patient_id: patient_id
max_rows_per_patient: 2
label: sepsis
columns:
  - {name: age, type: integer, min: 0, max: 110}
  - {name: sex, type: category, values: [F, M]}
`)
	for _, test := range analytes {
		fmt.Fprintf(&document, "  - {name: %s, type: %s, min: %g, max: %g, scale: %s, unit: %q}\n",
			test.name, test.columnType, test.min, test.max, test.scale, test.unit)
	}
	document.WriteString(`  - {name: sepsis, type: category, values: ["0", "1"]}`)
	return schema.MustParse(document.String())
})

// LabSchema returns the schema of table "labs": age, sex, 32 measurements and the label sepsis.
func LabSchema() *schema.Schema { return labSchema() }
