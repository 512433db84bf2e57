// The gateway that a bank runs between its own programs and a ledger. It keeps nothing that it cannot
// get again but its callers' tokens, so it may be killed at any time, and a bank may run several.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	tallyfold "tallyfold.example/clients/go"
	"tallyfold.example/gateway/mirror"
	"tallyfold.example/gateway/web"
)

const (
	invalidCode  = 2 // As the tallyfold program has it.
	stopPatience = 10 * time.Second
)

func main() {
	// Each collection walks and shrinks every caller's stack. See journal/decisions/gateway.md.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(300)
	}
	o, err := parseOptions()
	if err == nil {
		err = run(o)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "tallyfold-gateway:", err)
		os.Exit(invalidCode)
	}
}

func run(o options) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)

	network, err := tallyfold.LoadNetwork(o.cluster)
	if err != nil {
		return fmt.Errorf("--cluster: %w", err)
	}
	client, err := tallyfold.NewClient(network)
	if err != nil {
		return fmt.Errorf("--cluster: %w", err)
	}
	defer client.Close()
	client.Scoped = o.isScoped
	identity := &identity{certificate: o.certificate, key: o.tlsKey}
	listener, err := identity.listen(o.listen)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(o.directory, 0o700); err != nil {
		return fmt.Errorf("--dir: %w", err)
	}
	callers, err := web.LoadCallers(o.directory)
	if err != nil {
		return err
	}
	database, err := openDatabase(o)
	if err != nil {
		return fmt.Errorf("the mirror's database: %w", err)
	}
	defer database.Close()
	books, err := mirror.New(ctx, client, database, o.bank, network)
	if err != nil {
		return fmt.Errorf("the mirror's database: %w", err)
	}
	payers := map[string]*tallyfold.Payer{}
	for _, prefix := range o.bank {
		payers[prefix] = client.NewPayer(prefix+"/gateway", o.signers...)
	}

	var background sync.WaitGroup
	defer background.Wait()
	defer stop()
	for _, job := range []func(context.Context){books.Follow, books.Sweep} {
		background.Add(1)
		go func(job func(context.Context)) {
			defer background.Done()
			job(ctx)
		}(job)
	}
	go func() {
		for range hangUps {
			if err := errors.Join(callers.Reload(), identity.load()); err != nil {
				slog.Error("a file could not be reloaded, so what it held before still holds", "error", err)
			} else {
				slog.Info("reloaded")
			}
		}
	}()
	slog.Info("serving", "address", listener.Addr().String(), "tls", o.certificate != "")
	return serve(ctx, listener, web.NewServer(client, payers, o.bank, books, callers))
}

func openDatabase(o options) (mirror.Database, error) {
	if o.postgres != "" {
		return mirror.PostgreSQL(o.postgres)
	}
	path, err := filepath.Abs(filepath.Join(o.directory, "mirror.db"))
	if err != nil {
		return mirror.Database{}, err
	}
	return mirror.SQLite(path)
}

// serve lets the calls that are under way end, once ctx has.
func serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: handler, MaxHeaderBytes: 32 << 10,
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: time.Minute, IdleTimeout: 2 * time.Minute}
	ended := make(chan error, 1)
	go func() { ended <- server.Serve(listener) }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	ctx, cancel := context.WithTimeout(context.Background(), stopPatience)
	defer cancel()
	if server.Shutdown(ctx) != nil {
		return server.Close()
	}
	return nil
}
