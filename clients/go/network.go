package tallyfold

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
)

const handoverMark = "handover:"

// A Member is a validator, a follower or a stub, as the genesis or the followers file lists it.
type Member struct {
	Name        string
	Address     string
	Certificate string // PEM.
	PublicKey   string `toml:"public_key"` // Ed25519, in hex.
	Cards       bool   // Whether that key may announce a new address or certificate.
}

// A Network says whom a client trusts, where it connects, and who it is.
type Network struct {
	Ledger     string
	Validators []Member        // All the founders, in the order of the genesis.
	Endpoints  []Member        // The nodes to ask.
	Stubs      []Member        // They are asked only for cards and handovers.
	Identity   tls.Certificate // Needed unless the nodes let anyone read.
	Cards      [][]byte        // Any that the members have signed.
	Handovers  [][]byte        // In order, from the genesis on.
	CardsFile  string          // The client adds each handover that it learns of, as LoadNetwork reads them.
	HasOpening bool            // The genesis may open accounts.
}

// LoadNetwork reads genesis.toml and, where they exist, followers.toml, members.cards and client/.
func LoadNetwork(directory string) (Network, error) {
	in := func(name string) string { return filepath.Join(directory, name) }
	genesis := struct {
		Ledger          string
		Validator, Stub []Member
		Opening         struct {
			File      string
			Accounts  map[string]any
			Generated any `toml:"generated_accounts"`
		}
	}{Ledger: "tallyfold-dev"}
	if _, err := toml.DecodeFile(in("genesis.toml"), &genesis); err != nil {
		return Network{}, fail(ErrInvalid, "%s: %v", in("genesis.toml"), err)
	}
	var followers struct{ Follower []Member }
	_, followersErr := toml.DecodeFile(in("followers.toml"), &followers)
	identity, identityErr := loadIdentity(in("client/tls.crt"), in("client/tls.key"))
	cards, cardsErr := os.ReadFile(in("members.cards"))
	for name, err := range map[string]error{
		"followers.toml": followersErr, "client": identityErr, "members.cards": cardsErr,
	} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return Network{}, fail(ErrInvalid, "%s: %v", in(name), err)
		}
	}
	network := Network{
		Ledger: genesis.Ledger, Validators: genesis.Validator, Identity: identity,
		Endpoints: append(followers.Follower, genesis.Validator...), Stubs: genesis.Stub,
		HasOpening: genesis.Opening.File != "" || len(genesis.Opening.Accounts) > 0 ||
			genesis.Opening.Generated != nil && genesis.Opening.Generated != int64(0),
	}
	// The text is ASCII, so this undoes a byte-order mark and UTF-16.
	cards = slices.DeleteFunc(cards, func(b byte) bool { return b == 0 || b >= 0x80 })
	for _, line := range strings.Fields(string(cards)) {
		digits, isHandover := strings.CutPrefix(line, handoverMark)
		if data, err := hex.DecodeString(digits); err == nil && isHandover {
			network.Handovers = append(network.Handovers, data)
		} else if err == nil {
			network.Cards = append(network.Cards, data)
		}
	}
	var err error
	network.CardsFile, err = filepath.Abs(in("members.cards"))
	return network, err
}

// withoutMark drops the byte-order mark that some editors write, which hides a first PEM block.
func withoutMark(pem []byte) []byte { return bytes.TrimPrefix(pem, []byte("\ufeff")) }

func loadIdentity(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, err := os.ReadFile(certificatePath)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := os.ReadFile(keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(withoutMark(certificate), withoutMark(key))
}

// saveLines starts a new line, in case an earlier write was cut short.
func saveLines(path string, lines []string) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o666)
	if err == nil {
		_, err = file.WriteString("\n" + strings.Join(lines, "\n") + "\n")
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		slog.Warn("tallyfold: the validators have changed, and that cannot be saved", "error", err)
	}
}
