package quantity

import "strings"

// Conversion maps a value to value*Factor + Offset.
type Conversion struct{ Factor, Offset float64 }

// Identity leaves values unchanged.
var Identity = Conversion{Factor: 1}

// Apply converts value.
func (c Conversion) Apply(value float64) float64 { return value*c.Factor + c.Offset }

// unit is a conversion to the base unit of a dimension.
type unit struct {
	dimension string
	Conversion
}

var (
	unitReplacer = strings.NewReplacer(" ", "", "[", "", "]", "", "µ", "u", "μ", "u", "°", "deg", "×", "x", "*", "^", "³", "3")
	simpleUnits  = listSimpleUnits()
)

func listSimpleUnits() map[string]unit {
	units := map[string]unit{}
	addUnits := func(dimension string, factor, offset float64, names string) {
		for name := range strings.SplitSeq(names, " ") {
			units[name] = unit{dimension, Conversion{factor, offset}}
		}
	}
	for prefix, factor := range map[string]float64{"k": 1e3, "": 1, "d": .1, "c": .01, "m": 1e-3, "u": 1e-6, "mc": 1e-6, "n": 1e-9, "p": 1e-12, "f": 1e-15} {
		for _, base := range []string{"g", "mol", "eq", "l", "m"} {
			addUnits(base, factor, 0, prefix+base)
		}
		addUnits("u", factor, 0, prefix+"u "+prefix+"iu")
	}
	addUnits("l", 1e-6, 0, "mm3 mm^3 cumm")
	addUnits("g", 453.59237, 0, "lb lbs lb_av")
	addUnits("m", 0.0254, 0, "in inch inches in_i")
	addUnits("count", 1, 0, " 1 # cells beats breaths {beats} {breaths}")
	addUnits("count", 1e3, 0, "k 10^3 x10^3 10e3 x10e3")
	addUnits("count", 1e6, 0, "10^6 x10^6 10e6 x10e6")
	addUnits("count", 1e9, 0, "10^9 x10^9 10e9 x10e9")
	addUnits("count", 1e12, 0, "10^12 x10^12 10e12 x10e12")
	addUnits("s", 1, 0, "s sec seconds")
	addUnits("s", 60, 0, "min minute minutes")
	addUnits("s", 3600, 0, "h hr hour hours")
	addUnits("s", 86400, 0, "d day days")
	addUnits("s", 365.25*86400, 0, "a y yr yrs year years")
	addUnits("count/s", 1.0/60, 0, "bpm")
	addUnits("pa", 133.322, 0, "mmhg torr")
	addUnits("pa", 1e3, 0, "kpa")
	addUnits("cel", 1, 0, "cel c degc celsius")
	addUnits("cel", 5.0/9, -32*5.0/9, "f degf fahrenheit")
	addUnits("%", 1, 0, "% percent")
	return units
}

// NormalizeUnit returns a form in which the spellings of one unit are equal.
func NormalizeUnit(name string) string {
	return unitReplacer.Replace(strings.ToLower(strings.TrimSpace(name)))
}

func parseUnit(name string) (unit, bool) {
	numeratorName, denominatorName, isRatio := strings.Cut(name, "/")
	numerator, isKnown := simpleUnits[numeratorName]
	if !isRatio || !isKnown {
		return numerator, isKnown
	}
	denominator, isKnown := simpleUnits[denominatorName]
	return unit{numerator.dimension + "/" + denominator.dimension, Conversion{Factor: numerator.Factor / denominator.Factor}}, isKnown
}

// FindConversion returns the conversion between two units, if it is the same for every analyte.
// There is none between mass, moles and equivalents.
func FindConversion(sourceName, targetName string) (Conversion, bool) {
	sourceName, targetName = NormalizeUnit(sourceName), NormalizeUnit(targetName)
	if sourceName == targetName {
		return Identity, true
	}
	source, isSourceKnown := parseUnit(sourceName)
	target, isTargetKnown := parseUnit(targetName)
	if !isSourceKnown || !isTargetKnown || source.dimension != target.dimension {
		return Conversion{}, false
	}
	return Conversion{source.Factor / target.Factor, (source.Offset - target.Offset) / target.Factor}, true
}
