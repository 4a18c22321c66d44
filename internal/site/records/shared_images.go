package records

import (
	"crypto/sha256"
	"fmt"

	"cirrus.example/cirrus/internal/site/records/source"
)

// computeImageKey identifies the readable image in a cell of file.
func (e *blockEncoder) computeImageKey(file *inputFile, cell source.Cell) string {
	if path, isPath := file.resolveImagePath(cell); isPath {
		if target, err := resolveLinks(path); err == nil {
			return target
		}
		return path
	}
	return e.computeEmbeddedImageKey(file, cell)
}

// computeEmbeddedImageKey returns "" for an image in the main file, which no other record can use.
func (e *blockEncoder) computeEmbeddedImageKey(file *inputFile, cell source.Cell) string {
	if file == e.files[0] {
		return ""
	}
	return fmt.Sprintf("joined image with SHA-256 %x", sha256.Sum256([]byte(cell.Text)))
}

// reportSharedImages reports each kept row whose image an earlier patient has, and returns
// Losses.SharedImagePatientCount.
//
// The number of patients with such a row must not reach the input check, because one patient who names every file
// would add all the others. The result is the larger of two lower bounds, to each of which a patient adds at most 1:
// the further patients of the most widely shared image, and those whose first image is the first of another.
func (c *collector) reportSharedImages(isKept []bool) int {
	type imageUsage struct {
		firstPatient uint32
		isFirstImage bool
		// otherPatients excludes firstPatient.
		otherPatients map[uint32]struct{}
	}
	if c.imageKeys == nil {
		return 0
	}
	kind, column := IssueSharedImage, c.data.Schema.Columns[c.data.Schema.ImageIndex()].Name
	if c.data.PatientIDs == nil {
		kind = IssueRepeatedImage
	}
	usagesByKey := map[string]imageUsage{}
	hasImage := make([]bool, c.data.PatientCount)
	maxOtherCount, repeatedFirstCount := 0, 0
	for row, key := range c.imageKeys {
		if key == "" || !isKept[row] {
			continue
		}
		patient := c.data.Patients[row]
		usage, exists := usagesByKey[key]
		if !exists {
			usage.firstPatient = patient
		}
		if patient != usage.firstPatient {
			if usage.otherPatients == nil {
				usage.otherPatients = map[uint32]struct{}{}
			}
			usage.otherPatients[patient] = struct{}{}
			maxOtherCount = max(maxOtherCount, len(usage.otherPatients))
			c.issues.mergeIssue(&Issue{
				Kind: kind, Column: column, Count: 1, Examples: []string{key},
				FirstLine: c.lines[row], FirstFile: c.findFile(row),
			})
		}
		if !hasImage[patient] {
			if usage.isFirstImage {
				repeatedFirstCount++
			}
			hasImage[patient], usage.isFirstImage = true, true
		}
		usagesByKey[key] = usage
	}
	return max(maxOtherCount, repeatedFirstCount)
}
