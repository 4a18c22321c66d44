package main

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
)

var generatorPattern = regexp.MustCompile(`^[0-9a-f]{8,64}$`)

// generatorFlag is a generator's ID, or the first digits of it that reports print.
type generatorFlag struct{ prefix string }

func addGeneratorFlag(command *cobra.Command, usage string) *generatorFlag {
	flag := new(generatorFlag)
	command.Flags().Func("generator", usage, func(text string) error {
		flag.prefix = strings.ToLower(text)
		if !generatorPattern.MatchString(flag.prefix) {
			return fmt.Errorf("generator ID is %.80q; expected 8 to 64 hexadecimal digits", text)
		}
		return nil
	})
	return flag
}

func addSiteGeneratorFlag(command *cobra.Command) *generatorFlag {
	return addGeneratorFlag(
		command,
		"generator `ID` or its first digits, from 'cirrus site budget' (default: the table's newest)",
	)
}

// resolveID returns zero if the flag is not set. It calls listCharges only for a partial ID.
func (f *generatorFlag) resolveID(listCharges func() ([]protocol.Charge, error)) (digest.Digest, error) {
	// A request reads the zero ID as "not set", so 64 zeros are looked up like a partial ID, and fail.
	if id, err := digest.Parse(f.prefix); (err == nil && !id.IsZero()) || f.prefix == "" {
		return id, nil
	}
	charges, err := listCharges()
	if err != nil {
		return digest.Digest{}, err
	}
	var matches []digest.Digest
	var descriptions []string
	for _, charge := range charges {
		if charge.Kind != protocol.ArtifactGenerator {
			continue
		}
		// A site chooses its IDs, so their first digits may not tell them apart.
		descriptions = append(descriptions, fmt.Sprintf("%s (%s)", charge.ArtifactID, charge.Table))
		if strings.HasPrefix(charge.ArtifactID.String(), f.prefix) {
			matches = append(matches, charge.ArtifactID)
		}
	}
	if len(matches) != 1 {
		return digest.Digest{}, fmt.Errorf(
			"--generator %s matches %d of the site's generators %q; expected 1",
			f.prefix,
			len(matches),
			descriptions,
		)
	}
	return matches[0], nil
}

func (f *generatorFlag) resolveSiteID(site *state.Site) (digest.Digest, error) {
	return f.resolveID(func() (charges []protocol.Charge, _ error) {
		artifacts, err := site.ListArtifacts()
		for _, artifact := range artifacts {
			charges = append(
				charges,
				protocol.Charge{ArtifactID: artifact.ID, Kind: artifact.Kind, Table: artifact.Table},
			)
		}
		return charges, err
	})
}
