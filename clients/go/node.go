package tallyfold

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"
)

const (
	service         = "/tallyfold.v1.Ledger/"
	serverName      = "tallyfold"
	maxMessageBytes = 256 << 20
)

// A place is where a node listens, and the certificate that it has there.
type place struct {
	serial  uint64 // Of the card that named it, if one did.
	address string
	roots   *x509.CertPool
}

func newPlace(serial uint64, address string, certificate []byte) (place, bool) {
	roots := x509.NewCertPool()
	return place{serial, address, roots}, roots.AppendCertsFromPEM(withoutMark(certificate))
}

// verify is Go's own check, except that the name may be the common name, as it may for the members.
func (at place) verify(state tls.ConnectionState) error {
	leaf := state.PeerCertificates[0]
	options := x509.VerifyOptions{Roots: at.roots, Intermediates: x509.NewCertPool()}
	if leaf.Subject.CommonName != serverName {
		options.DNSName = serverName
	}
	for _, each := range state.PeerCertificates[1:] {
		options.Intermediates.AddCert(each)
	}
	_, err := leaf.Verify(options)
	return err
}

type connection struct {
	*grpc.ClientConn
	calls sync.WaitGroup
}

// A node is connected on first use. Any goroutine may call it.
type node struct {
	name     string
	key      []byte
	hasCards bool
	identity *tls.Certificate
	seek     func(*node) // Looks for its newer place.
	sought   atomic.Bool // That is under way, or has just ended.
	liveness liveness

	mutex      sync.Mutex // Guards the rest.
	place      place
	connection *connection
	closed     bool
}

func newNode(m Member, identity *tls.Certificate, seek func(*node)) (*node, error) {
	key, err := hex.DecodeString(m.PublicKey)
	at, ok := newPlace(0, m.Address, []byte(m.Certificate))
	if err != nil || !ok {
		return nil, fail(ErrInvalid, "the key or the certificate of %s is malformed", m.Name)
	}
	return &node{name: m.Name, key: key, hasCards: m.Cards && len(key) == 32,
		identity: identity, seek: seek, place: at}, nil
}

func (n *node) where() place {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.place
}

// moveTo ignores a place that is no newer.
func (n *node) moveTo(at place) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if at.serial <= n.place.serial {
		return false
	}
	n.place = at
	n.leave(n.connection)
	return true
}

func (n *node) close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.closed = true
	n.leave(n.connection)
}

// leave closes a connection once its calls have ended. The caller holds the mutex.
func (n *node) leave(old *connection) {
	if old != nil && old == n.connection {
		n.connection = nil
		go func() {
			old.calls.Wait()
			old.Close()
		}()
	}
}

func (n *node) connect() (*connection, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.closed {
		return nil, ErrClosed
	}
	if n.connection == nil {
		at := n.place
		made, err := grpc.Dial("passthrough:///"+serverName,
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "tcp", at.address)
			}),
			grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{
				InsecureSkipVerify: true, // VerifyConnection does it.
				VerifyConnection:   at.verify,
				GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
					return n.identity, nil
				},
			})),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes)))
		if err != nil {
			return nil, err
		}
		n.connection = &connection{ClientConn: made}
	}
	n.connection.calls.Add(1)
	return n.connection, nil
}

// use runs one gRPC call, which says whether it reached the node, and translates its error.
func (n *node) use(ctx context.Context, call func(*grpc.ClientConn) (bool, error)) error {
	link, err := n.connect()
	if err != nil {
		return fail(errTurnedAway, "%v", err)
	}
	defer link.calls.Done()
	reached, err := call(link.ClientConn)
	if err == nil {
		return nil
	}
	// A firewall may have forgotten a silent connection, so the next call makes another.
	if !reached || errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		n.mutex.Lock()
		n.leave(link)
		n.mutex.Unlock()
	}
	if !reached {
		n.seek(n)
		return fail(errTurnedAway, "%v", err)
	}
	return fromStatus(err)
}

func (n *node) call(ctx context.Context, method string, request, reply proto.Message) error {
	return n.use(ctx, func(link *grpc.ClientConn) (bool, error) {
		var other peer.Peer
		err := n.liveness.during(proto.Size(request), func() error {
			return link.Invoke(ctx, service+method, request, reply, grpc.Peer(&other))
		})
		return other.Addr != nil, err
	})
}
