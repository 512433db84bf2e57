package main

import (
	"crypto"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"tallyfold.example/gateway/mirror"
)

const usage = `Serves one bank's payments and books as JSON over HTTP. docs/guide/banks.md shows how.

Usage: tallyfold-gateway --cluster DIR --prefix PREFIX --sign KEYFILE --dir DIR [OPTION...]

`

type options struct {
	cluster, directory  string
	bank                mirror.Bank
	signers             []crypto.Signer
	listen              string
	certificate, tlsKey string
	postgres            string
	isScoped            bool
}

// parseOptions exits if one is malformed.
func parseOptions() (o options, err error) {
	flag.Usage = func() {
		fmt.Fprint(flag.CommandLine.Output(), usage)
		flag.PrintDefaults()
	}
	flag.StringVar(&o.cluster, "cluster", "", "the `directory` that has genesis.toml and client/")
	flag.StringVar(&o.directory, "dir", "", "the gateway's own `directory`, for its callers' tokens and mirror.db")
	flag.Func("prefix", "a `prefix` of the bank's names, without its slash. Repeat it for more", o.addPrefix)
	flag.Func("sign", "a key `file` of the prefixes' owner. Repeat it for cosigners", o.addSigner)
	flag.StringVar(&o.listen, "listen", "127.0.0.1:8080", "the `address` to serve. Any but loopback needs TLS")
	flag.StringVar(&o.certificate, "tls-cert", "", "a PEM `file` of certificates, to serve HTTPS")
	flag.StringVar(&o.tlsKey, "tls-key", "", "the PEM `file` of their key")
	flag.StringVar(&o.postgres, "postgres", "", "keep the mirror in the PostgreSQL database with this `URL`, instead of mirror.db")
	flag.BoolVar(&o.isScoped, "scoped", false, "the nodes confine its certificate to those prefixes, so take their abridged stream")
	flag.Parse()
	slices.Sort(o.bank)
	o.bank = slices.Compact(o.bank)
	switch {
	case flag.NArg() > 0:
		err = fmt.Errorf("%q is not an option", flag.Arg(0))
	case o.cluster == "" || o.directory == "" || len(o.bank) == 0:
		err = errors.New("it needs --cluster, --prefix and --dir. See --help")
	case (o.certificate == "") != (o.tlsKey == ""):
		err = errors.New("--tls-cert and --tls-key go together")
	}
	return o, err
}

func (o *options) addPrefix(prefix string) error {
	if prefix == "" || strings.Contains(prefix, "/") || !utf8.ValidString(prefix) {
		return errors.New("a prefix is the text before a name's first slash")
	}
	o.bank = append(o.bank, prefix)
	return nil
}

func (o *options) addSigner(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	seed, err := hex.DecodeString(strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff")))
	if err != nil || len(seed) != ed25519.SeedSize {
		return errors.New("it is not the 64 hex digits that `tallyfold keygen --role owner` writes")
	}
	key := ed25519.NewKeyFromSeed(seed)
	if !slices.ContainsFunc(o.signers, func(other crypto.Signer) bool { return key.Equal(other) }) {
		o.signers = append(o.signers, key)
	}
	return nil
}
