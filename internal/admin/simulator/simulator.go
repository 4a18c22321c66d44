// Package simulator generates fictional patients, so that demos, tests and workloads need no
// outside data. A site's population depends on its index alone, and the seed selects the
// patients, so another seed gives test patients from the same hospital.
package simulator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

const (
	// blockSize is the number of patients that share one random stream. It makes the output
	// independent of the number of cores.
	blockSize = 1024
	// revisitProbability is the probability that a patient has one more row.
	revisitProbability = 0.2
)

// patientModel writes rows firstRow to endRow-1 of data, which belong to one new patient.
type patientModel func(random *rand.Rand, data *dataset.Dataset, firstRow, endRow int)

// Simulate returns the rows of patientCount patients of one site. It panics unless tableSchema
// has the columns of LabSchema, ScanSchema or CourseSchema.
func Simulate(tableSchema *schema.Schema, seed uint64, siteIndex, patientCount int) *dataset.Dataset {
	if tableSchema.Course() != nil {
		return simulateCourses(tableSchema, seed, siteIndex, patientCount)
	}
	writePatient := selectModel(tableSchema, siteIndex)
	data := &dataset.Dataset{Schema: tableSchema, PatientCount: patientCount}
	firstRows := make([]int, patientCount+1)
	random := newRandom(seed, siteIndex, 0)
	for patient := range patientCount {
		data.Patients = append(data.Patients, uint32(patient))
		for !tableSchema.OneRowPerPatient && random.Float64() < revisitProbability {
			data.Patients = append(data.Patients, uint32(patient))
		}
		firstRows[patient+1] = data.RowCount()
		if !tableSchema.OneRowPerPatient {
			data.PatientIDs = append(data.PatientIDs, "p"+strconv.Itoa(patient+1))
		}
	}
	for index := range tableSchema.Columns {
		data.Columns = append(data.Columns, make([]byte, data.RowCount()*tableSchema.Columns[index].CellSize()))
	}

	parallel.RunTasks((patientCount+blockSize-1)/blockSize, func(block int) {
		random := newRandom(seed, siteIndex, block+1)
		for patient := block * blockSize; patient < min((block+1)*blockSize, patientCount); patient++ {
			writePatient(random, data, firstRows[patient], firstRows[patient+1])
		}
	})
	return data
}

func selectModel(tableSchema *schema.Schema, siteIndex int) patientModel {
	hasSameName := func(a, b schema.Column) bool { return a.Name == b.Name }
	switch {
	case slices.EqualFunc(tableSchema.Columns, LabSchema().Columns, hasSameName):
		return newLabSite(siteIndex).writePatient
	case slices.EqualFunc(tableSchema.Columns, ScanSchema().Columns, hasSameName):
		return newScanSite(siteIndex).writePatient
	}
	panic(fmt.Sprintf("simulator: table %q has neither the lab columns nor the scan columns", tableSchema.Name))
}

func newRandom(seed uint64, siteIndex, stream int) *rand.Rand {
	const goldenRatio = 0x9e3779b97f4a7c15
	return rand.New(rand.NewPCG(seed*goldenRatio, (uint64(siteIndex)<<32+uint64(stream))*goldenRatio+seed))
}

// newSiteRandom returns the stream from which a site's population parameters are drawn.
func newSiteRandom(siteIndex int) *rand.Rand { return newRandom(0, siteIndex, -1) }

// Of every 20 sites, one is a children's hospital and one is a women's hospital.
func isChildrensHospital(siteIndex int) bool { return siteIndex%20 == 7 }
func isWomensHospital(siteIndex int) bool    { return siteIndex%20 == 13 }

func drawUniform(random *rand.Rand, low, high float64) float64 {
	return low + (high-low)*random.Float64()
}
