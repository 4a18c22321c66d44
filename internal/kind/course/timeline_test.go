package course

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/test/knownissue"
	"cirrus.example/cirrus/test/slowtest"
)

const visitDefinition = `{name: t, kind: course, patient_id: id, time: {name: day, max: %d}, event: died, columns: [
	{name: age, type: integer, min: 20, max: 85, static: true}, {name: score, type: integer, min: 0, max: 60},
	{name: died, type: category, values: ["0", "1"]}]}`

var visitSchema = schema.MustParse(fmt.Sprintf(visitDefinition, 150))

type visitParameters struct {
	patientCount int
	// A course starts at time 0, or with the probability lateStartShare from 5 to 60.
	lateStartShare float64
	// A gap is regularGap, or with the probability irregularShare from minIrregularGap to maxIrregularGap.
	regularGap, minIrregularGap, maxIrregularGap int
	irregularShare                               float64
	// endShare is the probability that a step is the last, and eventEndShare that of the step of the event.
	endShare, eventEndShare, hazard float64
}

func simulateVisits(p visitParameters, seed uint64) *dataset.Dataset {
	random := rand.New(rand.NewPCG(seed, 2))
	data := &dataset.Dataset{Schema: visitSchema, Columns: make([][]byte, 5), PatientCount: p.patientCount}
	for patient := range uint32(p.patientCount) {
		age, severity := byte(random.IntN(66)), random.NormFloat64()
		marker, event := byte(schema.FirstStepCode), byte(0)
		start := 0
		if p.lateStartShare > 0 && random.Float64() < p.lateStartShare {
			start = 5 + random.IntN(56)
		}
		for day := start; day <= visitSchema.Time.Max; marker = 0 {
			endShare := p.endShare
			if event == 0 && random.Float64() < p.hazard*math.Exp(0.6*severity) {
				event, endShare = schema.EventCode, p.eventEndShare
			}
			score := byte(min(max(30+7*severity+2*random.NormFloat64(), 0), 60))
			for column, code := range []byte{marker, byte(day), age, score, event} {
				data.Columns[column] = append(data.Columns[column], code)
			}
			if data.Patients = append(data.Patients, patient); random.Float64() < endShare {
				break
			}
			gap := p.regularGap
			if random.Float64() < p.irregularShare {
				gap = p.minIrregularGap + random.IntN(p.maxIrregularGap-p.minIrregularGap+1)
			}
			day, severity = day+gap, 0.9*severity+0.44*random.NormFloat64()
		}
	}
	return data
}

// timeline has means over courses. continuedShare and onsetTime are over those with the event, and irregularShare is
// over gaps.
type timeline struct {
	stepCount, startTime, lastTime, irregularShare, eventShare, onsetTime, continuedShare float64
}

func summarizeTimeline(rows *batch.Batch, regularGap int) (s timeline) {
	bounds, times := batch.ListCourseBounds(rows.Columns[schema.CourseIDIndex]), rows.Columns[schema.CourseTimeIndex]
	courseCount, eventCount := float64(len(bounds)-1), 0.0
	for course, end := range bounds[1:] {
		start := bounds[course]
		s.startTime += float64(times[start]) / courseCount
		s.lastTime += float64(times[end-1]) / courseCount
		for row := start + 1; row < end; row++ {
			if int(times[row]-times[row-1]) != regularGap {
				s.irregularShare += 1 / (float64(rows.RowCount) - courseCount)
			}
		}
		if onset := bytes.IndexByte(rows.Labels()[start:end], schema.EventCode); onset >= 0 {
			eventCount++
			s.onsetTime += float64(times[start+onset])
			s.continuedShare += float64(min(end-start-onset-1, 1))
		}
	}
	s.stepCount, s.eventShare = float64(rows.RowCount)/courseCount, eventCount/courseCount
	s.onsetTime, s.continuedShare = s.onsetTime/eventCount, s.continuedShare/eventCount
	return s
}

// fitTimelines returns the timelines of the real courses, of each site's generator at epsilon 1, and of their view.
func fitTimelines(
	t *testing.T, p visitParameters, siteCount, seed uint64,
) (expected timeline, sites []timeline, view timeline) {
	var publishers [][]*batch.Batch
	for site := range siteCount {
		accountant := newAccountant(t, 1)
		cryptotest.SetGlobalRandom(t, seed+site)
		fitted, err := Kind{}.FitGenerator(simulateVisits(p, seed+site), accountant)
		require.NoError(t, err)
		loaded, err := Kind{}.LoadGenerator(visitSchema, fitted.Marshal())
		require.NoError(t, err)
		rows := loaded.Sample([32]byte{byte(site)}, 40_000)
		publishers, sites = append(
			publishers,
			[]*batch.Batch{rows},
		), append(
			sites,
			summarizeTimeline(rows, p.regularGap),
		)
	}
	model, _ := fitModel(t, publishers, 1)
	rows, _ := model.Render(nil, [32]byte{}, 200_000)
	require.NoError(t, rows.ValidateCodes())
	p.patientCount = 100_000
	expected = summarizeTimeline(convertToBatch(simulateVisits(p, seed+siteCount)), p.regularGap)
	view = summarizeTimeline(rows, p.regularGap)
	t.Logf("\nexpected %+.3v\nview     %+.3v\nsites %.3v", expected, view, sites)
	return expected, sites, view
}

func TestCoursesEndAtAFinalEvent(t *testing.T) {
	slowtest.SkipIfShort(t)
	expected, sites, view := fitTimelines(t, visitParameters{
		patientCount: 3000, regularGap: 1, endShare: 0.1, eventEndShare: 1, hazard: 0.015,
	}, 3, 1)
	for _, actual := range append(sites, view) {
		assert.Zero(t, actual.continuedShare)
		assert.Zero(t, actual.irregularShare)
		assert.Zero(t, actual.startTime)
		assert.InEpsilon(t, expected.stepCount, actual.stepCount, 0.15)
	}
	assert.InEpsilon(t, expected.eventShare, view.eventShare, 0.2)
}

func TestCoursesKeepRareLongGapsAndTheStepsAfterAnEvent(t *testing.T) {
	slowtest.SkipIfShort(t)
	expected, _, view := fitTimelines(t, visitParameters{
		patientCount: 5000, regularGap: 1, irregularShare: 0.03, minIrregularGap: 20, maxIrregularGap: 50,
		endShare: 0.1, eventEndShare: 0.6, hazard: 0.015,
	}, 3, 1)
	assert.InEpsilon(t, expected.irregularShare, view.irregularShare, 0.2)
	assert.InEpsilon(t, expected.lastTime, view.lastTime, 0.15)
	assert.InEpsilon(t, expected.onsetTime, view.onsetTime, 0.25)
	assert.InDelta(t, expected.continuedShare, view.continuedShare, 0.1)
}

// Each site has about 150 late starts, and 75 courses that continue after the event.
func TestCoursesKeepRareLateStartsAndRareStepsAfterAnEvent(t *testing.T) {
	slowtest.SkipIfShort(t)
	expected, _, view := fitTimelines(t, visitParameters{
		patientCount: 5000, lateStartShare: 0.03, regularGap: 1, endShare: 0.1, eventEndShare: 0.9, hazard: 0.015,
	}, 5, 1)
	assert.InEpsilon(t, expected.startTime, view.startTime, 0.5)
	assert.InEpsilon(t, expected.continuedShare, view.continuedShare, 0.3)
}

// Each site has about 30 late starts, and 15 courses that continue after the event. It publishes none of either.
func TestViewKeepsSharesThatNoSiteFindsSignificant(t *testing.T) {
	slowtest.SkipIfShort(t)
	_, _, view := fitTimelines(t, visitParameters{
		patientCount: 2000, lateStartShare: 0.015, regularGap: 1, endShare: 0.1, eventEndShare: 0.95, hazard: 0.015,
	}, 3, 1)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Positive(t, view.startTime) })
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Positive(t, view.continuedShare) })
}

func TestViewEndsAtAnEventThatMostPublishersFindFinal(t *testing.T) {
	slowtest.SkipIfShort(t)
	for finalCount, expectedShare := range map[int]float64{2: 0.3, 3: 0} {
		var publishers [][]*batch.Batch
		for site := range 5 {
			p := visitParameters{patientCount: 1500, regularGap: 1, endShare: 0.2, eventEndShare: 0.5, hazard: 0.05}
			if site < finalCount {
				p.eventEndShare = 1
			}
			publishers = append(publishers, []*batch.Batch{convertToBatch(simulateVisits(p, uint64(site)))})
		}
		model, _ := fitModel(t, publishers, 1)
		rows, _ := model.Render(nil, [32]byte{}, 50_000)
		require.InDelta(t, expectedShare, summarizeTimeline(rows, 1).continuedShare, expectedShare/5)
	}
}

// Each publisher has its long gaps at other lengths, so at any one length most have none.
func TestViewKeepsLongGapsOfDifferentLengths(t *testing.T) {
	slowtest.SkipIfShort(t)
	var publishers [][]*batch.Batch
	expectedShare := 0.0
	for site := range 5 {
		rows := convertToBatch(simulateVisits(visitParameters{
			patientCount:    2000,
			regularGap:      1,
			irregularShare:  0.05,
			minIrregularGap: 20 + site,
			maxIrregularGap: 20 + site,
			endShare:        0.2,
			eventEndShare:   0.2,
			hazard:          0.02,
		}, uint64(site)))
		publishers = append(publishers, []*batch.Batch{rows})
		expectedShare += summarizeTimeline(rows, 1).irregularShare / 5
	}
	model, _ := fitModel(t, publishers, 1)
	rows, _ := model.Render(nil, [32]byte{}, 100_000)
	require.InEpsilon(t, expectedShare, summarizeTimeline(rows, 1).irregularShare, 0.15)
}

func TestFitsSucceedWithFewTimes(t *testing.T) {
	slowtest.SkipIfShort(t)
	for maxTime := 1; maxTime <= 3; maxTime++ {
		tableSchema := schema.MustParse(fmt.Sprintf(visitDefinition, maxTime))
		data := simulateVisits(visitParameters{
			patientCount: 2000, regularGap: 1, irregularShare: 0.3, minIrregularGap: 2, maxIrregularGap: 3, hazard: 0.1,
		}, 1).ArrangeCourses(tableSchema)
		fitted, err := Kind{}.FitGenerator(data, newAccountant(t, 4))
		require.NoError(t, err)
		model, _ := fitModel(t, [][]*batch.Batch{{fitted.Sample([32]byte{}, 10_000)}}, 0)
		rows, _ := model.Render(nil, [32]byte{}, 10_000)
		require.NoError(t, rows.ValidateCodes())
		require.InEpsilon(
			t,
			summarizeTimeline(convertToBatch(data), 1).lastTime,
			summarizeTimeline(rows, 1).lastTime,
			0.15,
		)
	}
}
