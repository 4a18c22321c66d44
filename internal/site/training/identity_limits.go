package training

import (
	"fmt"

	"cirrus.example/cirrus/internal/site/records"
)

func listIdentityLimits(losses records.Losses, scale int) []limit {
	return []limit{
		newIdentityLimit(losses.Split, losses.PatientCount, scale, fmt.Sprintf(
			"%d FHIR URNs or identifiers each belong to several patient IDs, so one person may count as several; "+
				"give each person one Patient id", losses.Split.PersonCount)),
		newIdentityLimit(losses.Replaced, losses.PatientCount, scale, fmt.Sprintf(
			"%d patients have FHIR Observations that share an id but may be different results, of which only one is used; "+
				"give each result its own id",
			losses.Replaced.PersonCount,
		)),
	}
}

// newIdentityLimit counts a person once, however many IDs they have. So it also requires enough unaffected patients.
func newIdentityLimit(losses records.IdentityLosses, patientCount, scale int, message string) limit {
	excess := losses.PersonCount - cleanLogOdds*scale
	score := max(excess, noiseLogOdds*scale-(patientCount-losses.AffectedCount))
	isWidespread := losses.PersonCount > 0 &&
		losses.AffectedCount-losses.CoincidentCount > patientCount*maxMisreadPercent/100
	// A cohort that is too small in any case has its own finding.
	isDecisive := excess > 0 || (score > 0 && patientCount >= noiseLogOdds*scale)
	return limit{
		score: score, isExceeded: isWidespread || isDecisive, isCertain: isWidespread,
		isAboutSize: !isWidespread && excess <= 0, message: message,
	}
}
