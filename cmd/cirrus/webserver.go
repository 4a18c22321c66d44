package main

import (
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/transport/webserver"
)

func addWebServerFlags(command *cobra.Command, defaultAddress string) *webserver.Config {
	config := new(webserver.Config)
	command.Flags().StringVar(
		&config.Address,
		"listen",
		defaultAddress,
		"HOST:PORT to listen on; any but a loopback address requires TLS",
	)
	command.Flags().StringVar(
		&config.CertificatePath,
		"tls-certificate",
		"",
		"PEM certificate chain that clients trust",
	)
	command.Flags().StringVar(&config.KeyPath, "tls-key", "", "PEM private key of the certificate")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	return config
}
