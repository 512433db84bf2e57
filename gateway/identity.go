package main

import (
	"crypto/tls"
	"fmt"
	"net"
	"sync/atomic"
)

// An identity is the gateway's own for HTTPS, if its files are named. Any goroutine may call it.
type identity struct {
	certificate, key string
	loaded           atomic.Pointer[tls.Certificate]
}

// load changes nothing if it fails.
func (i *identity) load() error {
	if i.certificate == "" {
		return nil
	}
	pair, err := tls.LoadX509KeyPair(i.certificate, i.key)
	if err != nil {
		return fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	i.loaded.Store(&pair)
	return nil
}

// listen does not let tokens cross a network in the clear.
func (i *identity) listen(address string) (net.Listener, error) {
	if err := i.load(); err != nil {
		return nil, err
	}
	place, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	if i.certificate == "" && !place.IP.IsLoopback() {
		return nil, fmt.Errorf("--listen: %s is not on loopback, so it needs --tls-cert and --tls-key", address)
	}
	listener, err := net.ListenTCP("tcp", place)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	if i.certificate == "" {
		return listener, nil
	}
	return tls.NewListener(listener, &tls.Config{MinVersion: tls.VersionTLS12, NextProtos: []string{"h2", "http/1.1"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return i.loaded.Load(), nil }}), nil
}
