package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/reader/gateway"
	"cirrus.example/cirrus/internal/transport/webserver"
)

const (
	defaultGatewayAddress = "127.0.0.1:7490"
	sharingProfileFile    = "gateway.share"
)

func newServeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "serve",
		Short:   "Run a gateway for DuckDB, Polars and Delta Sharing clients",
		Example: "  cirrus pool serve --profile reader",
	}
	directory := addProfileFlag(command)
	config := addWebServerFlags(command, defaultGatewayAddress)
	command.RunE = func(command *cobra.Command, _ []string) error {
		pool, err := client.Open(*directory)
		if err != nil {
			return err
		}
		defer pool.Close()
		token, err := webserver.LoadToken(filepath.Join(*directory, gateway.TokenFile))
		if err != nil {
			return err
		}
		listener, err := config.Listen()
		if err != nil {
			return err
		}
		sharePath := filepath.Join(*directory, sharingProfileFile)
		if err := writeSharingProfile(sharePath, listener.URL, token); err != nil {
			return err
		}
		if err := cli.PrintLine(
			command,
			"Serving at %s with the Delta Sharing profile %s",
			listener.URL,
			sharePath,
		); err != nil {
			return err
		}
		return listener.Serve(command.Context(), gateway.NewHandler(pool, token))
	}
	return command
}

func writeSharingProfile(path, url string, token webserver.Token) error {
	document, err := json.Marshal(map[string]any{"shareCredentialsVersion": 1, "endpoint": url, "bearerToken": token})
	if err != nil {
		return err
	}
	return durable.WriteFileAsDirectoryOwner(path, document)
}

// loadGatewayURL returns the URL at which the profile's gateway last listened, or else will by default.
func loadGatewayURL(directory string) (string, error) {
	path := filepath.Join(directory, sharingProfileFile)
	document, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "http://" + defaultGatewayAddress, nil
	}
	var profile struct{ Endpoint string }
	if err == nil {
		err = json.Unmarshal(document, &profile)
	}
	if err == nil && profile.Endpoint == "" {
		err = errors.New("it has no endpoint")
	}
	if err != nil {
		return "", fmt.Errorf("read %s: %w; pass --gateway", path, err)
	}
	return profile.Endpoint, nil
}

func newURLsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "urls",
		Short:   "List signed URLs of a version's files, which 'pool serve' answers",
		Example: "  cirrus pool urls --profile reader --table labs > labs.urls",
	}
	selection := addSelectionFlags(command)
	baseURL := command.Flags().String("gateway", "",
		"URL of 'pool serve' with this profile (default: where it last listened, or http://"+defaultGatewayAddress+")")
	lifetime := command.Flags().Duration("lifetime", gateway.DefaultURLLifetime, "time until the URLs expire")
	cli.AddJSONFlag(command)
	runWithVersion(command, func(command *cobra.Command, _ *client.Client, version *client.Version) error {
		view, err := selection.openView(command, version)
		if err != nil {
			return err
		}
		directory := command.Flag("profile").Value.String()
		if *baseURL == "" {
			if *baseURL, err = loadGatewayURL(directory); err != nil {
				return err
			}
		}
		token, err := webserver.LoadToken(filepath.Join(directory, gateway.TokenFile))
		if err != nil {
			return err
		}
		signer := gateway.Signer{
			BaseURL: strings.TrimSuffix(*baseURL, "/"),
			Token:   token,
			Expiry:  time.Now().Add(*lifetime),
		}
		return printURLs(command, view, signer)
	})
	return command
}

// printURLs prints each URL as it is listed. After an error, the JSON document stays unterminated.
func printURLs(command *cobra.Command, view *client.View, signer gateway.Signer) error {
	isJSON, _ := command.Flags().GetBool("json")
	prefix := ""
	separator := "\n"
	suffix := "\n"
	if isJSON {
		prefix = fmt.Sprintf(
			"{\n  \"citation\": %s,\n  \"expiry\": %s,\n  \"version\": %d,\n  \"urls\": [\n    ",
			quoteJSON(
				view.Version.GetCitation(),
			),
			quoteJSON(signer.Expiry.Format(time.RFC3339Nano)),
			view.Version.Number,
		)
		separator = ",\n    "
		suffix = "\n  ]\n}\n"
	} else {
		// Standard output holds only URLs.
		command.PrintErrln("Cite it as", view.Version.GetCitation())
	}
	output := bufio.NewWriter(command.OutOrStdout())
	for batch, err := range view.ListBatches(command.Context()) {
		if err != nil {
			return cmp.Or(err, output.Flush())
		}
		url := signer.SignURL(view, batch)
		if isJSON {
			url = quoteJSON(url)
		}
		if _, err := output.WriteString(prefix + url); err != nil {
			return err
		}
		prefix = separator
	}
	_, err := output.WriteString(suffix)
	return cmp.Or(err, output.Flush())
}

func quoteJSON(text string) string {
	encoded, _ := json.Marshal(text) // Every string has an encoding.
	return string(encoded)
}
