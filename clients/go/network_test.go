package tallyfold

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"testing"
)

func TestTLSFilesMayHaveAByteOrderMark(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	public, private, err := ed25519.GenerateKey(nil)
	check(err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	check(err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	check(err)
	marked := func(kind string, data []byte) []byte {
		return append([]byte("\ufeff"), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data})...)
	}

	directory := t.TempDir()
	check(os.Mkdir(filepath.Join(directory, "client"), 0o700))
	for name, contents := range map[string][]byte{
		"genesis.toml":   nil,
		"client/tls.crt": marked("CERTIFICATE", certificate),
		"client/tls.key": marked("PRIVATE KEY", key),
	} {
		check(os.WriteFile(filepath.Join(directory, name), contents, 0o600))
	}
	network, err := LoadNetwork(directory)
	check(err)
	if !private.Equal(network.Identity.PrivateKey) {
		t.Error("the identity has another key")
	}
	if _, ok := newPlace(0, "node:1", marked("CERTIFICATE", certificate)); !ok {
		t.Error("a node's certificate was refused")
	}
}
