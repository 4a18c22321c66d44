package quantity

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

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
	unitReplacer = strings.NewReplacer(" per ", "/", " ", "", "[", "", "]", "", "(", "^", ")", "", "µ", "u", "μ",
		"u", "°", "deg", "º", "deg", "˚", "deg", "℃", "degc", "℉", "degf",
		"×", "x", "**", "^", "*", "^", "¹²", "^12", "²", "2", "^2", "2", "10³", "10^3", "³", "3", "⁶", "^6", "⁹", "^9",
		"{1.73_m2}", "1.73m2", "mg%", "mg/dl", "gm%", "g/dl", "g%", "g/dl")
	// annotationPattern matches UCUM's annotations and the words that say what is counted.
	annotationPattern = regexp.MustCompile(`\{[^{}]*\}|cells?|beats|breaths`)
	// substancePattern matches an annotation of a measure, as in ng{FEU}, and not one of a count, as in {beats}.
	substancePattern = regexp.MustCompile(`[a-z]\{([^{}]*)\}`)
	// countPattern matches the prefixes that mean a number of cells where the target is one, and
	// grams or meters elsewhere.
	countPattern   = regexp.MustCompile(`^\s*(G|[MmTt])\s*/`)
	countsByPrefix = map[string]string{"m": "10^6/", "g": "10^9/", "t": "10^12/"}
	simpleUnits    = listSimpleUnits()
)

func listSimpleUnits() map[string]unit {
	units := map[string]unit{}
	addUnits := func(dimension string, factor, offset float64, names string) {
		for name := range strings.SplitSeq(names, " ") {
			units[name] = unit{dimension, Conversion{factor, offset}}
		}
	}
	for prefix, factor := range map[string]float64{"k": 1e3, "": 1, "d": .1, "c": .01, "m": 1e-3, "u": 1e-6,
		"mc": 1e-6, "n": 1e-9, "p": 1e-12, "f": 1e-15} {
		for _, base := range []string{"g", "mol", "eq", "l", "m"} {
			addUnits(base, factor, 0, prefix+base)
		}
		addUnits("u", factor, 0, prefix+"u "+prefix+"iu")
	}
	addUnits("g", 1, 0, "gm gms gram grams")
	addUnits("g", 1e3, 0, "kgs kilogram kilograms")
	addUnits("l", 1, 0, "liter litre")
	addUnits("l", 1e-3, 0, "cc")
	addUnits("l", 1e-6, 0, "mm3 mm^3 cumm cu.mm cmm microliter")
	addUnits("g", 453.59237, 0, "lb lbs lb_av pound pounds")
	addUnits("m", 0.0254, 0, "in inch inches in_i")
	addUnits("count", 1, 0, " 1 #")
	for exponent, words := range map[int]string{3: "k 1000 x1000 thousand thousands thous thou tsd",
		6: "million millions mill mil mio", 9: "gpt giga", 12: "tpt tera"} {
		addUnits("count", math.Pow10(exponent), 0, words)
		for _, notation := range []string{"10^", "x10^", "^10^", "10e", "x10e", "e", "1e"} {
			addUnits("count", math.Pow10(exponent), 0, notation+strconv.Itoa(exponent))
		}
	}
	addUnits("s", 1e-3, 0, "ms msec millisecond milliseconds")
	addUnits("s", 1, 0, "s sec secs second seconds sekunden")
	addUnits("s", 60, 0, "min mins minute minutes minuten minutos")
	addUnits("s", 3600, 0, "h hr hrs hour hours stunden heures horas")
	addUnits("s", 86400, 0, "d day days tage jours días dias")
	addUnits("s", 7*86400, 0, "wk wks week weeks wochen semaines semanas")
	addUnits("s", 365.25*86400/12, 0, "mo mos mth mths month months monate mois meses")
	addUnits("s", 365.25*86400, 0, "a y yr yrs year years jahre ans años")
	addUnits("count/s", 1.0/60, 0, "bpm")
	addUnits("pa", 133.322, 0, "mmhg torr")
	addUnits("pa", 1e3, 0, "kpa")
	addUnits("cel", 1, 0, "cel centigrade")
	// A lossy encoding turns the degree sign into a question mark or U+FFFD, and a wrong one precedes it with Â.
	for _, prefix := range []string{"", "deg", "deg.", "deg_", "degree", "degrees", "grad", "o", "?", "\ufffd", "âdeg"} {
		addUnits("cel", 1, 0, prefix+"c "+prefix+"celsius")
		addUnits("cel", 5.0/9, -32*5.0/9, prefix+"f "+prefix+"fahrenheit")
	}
	addUnits("l/l", 0.01, 0, "% percent") // A hematocrit is in either.
	return units
}

// NormalizeUnit returns a form in which the spellings of one unit are equal.
func NormalizeUnit(name string) string {
	name = unitReplacer.Replace(strings.ToLower(strings.TrimSpace(name)))
	if len(name) > 1 {
		name = strings.TrimSuffix(name, ".") // An abbreviation, such as hrs.
	}
	// A unit such as {INR} is nothing but its annotation.
	return cmp.Or(annotationPattern.ReplaceAllString(name, ""), name)
}

// GetSubstance returns the annotation that says what a unit measures, such as "feu" for ng{FEU}/mL, or "".
func GetSubstance(name string) string {
	if !strings.Contains(name, "{") {
		return ""
	}
	if parts := substancePattern.FindStringSubmatch(unitReplacer.Replace(strings.ToLower(name))); parts != nil {
		return parts[1]
	}
	return ""
}

// MaySubstancesMatch reports whether one annotation is absent or abbreviates the other, as {creat} does.
func MaySubstancesMatch(first, second string) bool {
	return strings.HasPrefix(first, second) || strings.HasPrefix(second, first)
}

// IsRatio reports whether name is a quotient of units, such as mg/100mL, and no abbreviation, such as S/P.
func IsRatio(name string) bool {
	name = NormalizeUnit(name)
	isEvident := func(part string) bool {
		_, isKnown := simpleUnits[part]
		return isKnown && (len(part) > 1 || part == "g")
	}
	_, isKnown := parseUnit(name)
	numerator, denominator, isRatio := strings.Cut(name, "/")
	return isRatio && (isKnown || isEvident(numerator) || isEvident(denominator))
}

// HaveSameDenominator reports whether both units are quotients by one dimension, as mmol/L and mg/100mL are.
func HaveSameDenominator(first, second string) bool {
	getDimension := func(name string) string {
		_, denominator, _ := strings.Cut(NormalizeUnit(name), "/")
		return simpleUnits[strings.TrimLeft(denominator, "0123456789")].dimension
	}
	return IsRatio(first) && IsRatio(second) && getDimension(first) == getDimension(second)
}

// IsKnownUnit reports whether name is a known unit or a quotient of two, and no plain count.
func IsKnownUnit(name string) bool { return Canonicalize(name) != "" }

// Canonicalize returns the same text for all spellings of a unit, or "" unless IsKnownUnit.
func Canonicalize(name string) string {
	parsed, isKnown := parseUnit(NormalizeUnit(expandCountPrefix(name)))
	if !isKnown || parsed == simpleUnits["1"] {
		return ""
	}
	return fmt.Sprintf("%s %.6g", parsed.dimension, parsed.Factor)
}

func parseUnit(name string) (unit, bool) {
	numeratorName, denominatorName, isRatio := strings.Cut(name, "/")
	numerator, isKnown := simpleUnits[numeratorName]
	if !isRatio || !isKnown {
		return numerator, isKnown
	}
	denominator, isKnown := simpleUnits[denominatorName]
	return unit{numerator.dimension + "/" + denominator.dimension,
		Conversion{Factor: numerator.Factor / denominator.Factor}}, isKnown
}

// FindConversion returns the conversion between two units, if it is the same for every analyte.
// There is none between mass, moles and equivalents, or between ng{DDU} and ng{FEU}.
func FindConversion(sourceName, targetName string) (Conversion, bool) {
	if !MaySubstancesMatch(GetSubstance(sourceName), GetSubstance(targetName)) {
		return Conversion{}, false
	}
	if conversion, exists := findLiteralConversion(sourceName, targetName); exists {
		return conversion, true
	}
	return findLiteralConversion(expandCountPrefix(sourceName), expandCountPrefix(targetName))
}

// expandCountPrefix reads G/L, T/L and M/uL as cell counts.
func expandCountPrefix(name string) string {
	if parts := countPattern.FindStringSubmatch(name); parts != nil {
		return countsByPrefix[strings.ToLower(parts[1])] + name[len(parts[0]):]
	}
	return name
}

func findLiteralConversion(sourceName, targetName string) (Conversion, bool) {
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
