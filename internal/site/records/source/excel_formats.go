package source

import (
	"regexp"
	"strings"

	"github.com/xuri/excelize/v2"
)

// formatLiteralPattern matches the parts of a number format that show no date or time: quoted and escaped text,
// padding, AM/PM, and brackets other than those of elapsed time, such as [Red] and [$-409].
var formatLiteralPattern = regexp.MustCompile(`"[^"]*"|[\\_*].|am/pm|a/p|general|\[[^\]]*[^hms\]][^\]]*\]`)

// builtInTimeFormats holds the number formats of ECMA-376, 18.8.30, that show only a date or only a time.
var builtInTimeFormats = map[int]string{
	14: "mm-dd-yy", 15: "d-mmm-yy", 16: "d-mmm", 17: "mmm-yy", 18: "h:mm", 19: "h:mm:ss", 20: "h:mm", 21: "h:mm:ss",
	45: "mm:ss", 46: "[h]:mm:ss", 47: "mmss.0",
}

// listStyleMarks returns, by style index, markDuration for the styles that show only a time and, if marksDates,
// markDate for those that show only a date.
func listStyleMarks(workbook *excelize.File, marksDates bool) map[int]cellMark {
	marks, styles := map[int]cellMark{}, workbook.Styles
	if styles == nil || styles.CellXfs == nil {
		return marks
	}
	customFormats := map[int]string{}
	if styles.NumFmts != nil {
		for _, custom := range styles.NumFmts.NumFmt {
			customFormats[custom.NumFmtID] = custom.FormatCode
		}
	}
	for index, style := range styles.CellXfs.Xf {
		if style.NumFmtID == nil {
			continue
		}
		code, isCustom := customFormats[*style.NumFmtID]
		if !isCustom {
			code = builtInTimeFormats[*style.NumFmtID]
		}
		code = formatLiteralPattern.ReplaceAllString(strings.ToLower(code), "")
		// A format such as d hh:mm shows a duration, because a date has its year or month name.
		hasDate := strings.Contains(code, "y") || strings.Contains(code, "mmm")
		if hasTime := strings.ContainsAny(code, "hs") || strings.Contains(code, "[m"); hasTime && !hasDate {
			marks[index] = markDuration
		} else if hasDate && !hasTime && marksDates {
			marks[index] = markDate
		}
	}
	return marks
}
