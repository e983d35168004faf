package daemon

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/store"
	"github.com/ciderlane/fedledger/internal/daemons/store/saturation"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/internal/platform/version"
	"github.com/ciderlane/fedledger/protocol"
)

// RunStore runs a store.
func RunStore(ctx context.Context, settings *config.Store, environment Environment) error {
	return runService(ctx, "store", &settings.Common, environment, func(network *protocol.Network, logger *slog.Logger) (*service, error) {
		if err := network.CheckUnitList(); err != nil {
			return nil, err
		}
		storeConfig := store.Config{
			Network:              network,
			Name:                 settings.Name,
			Directory:            settings.DataDirectory,
			InitialModelPath:     settings.InitialModelFile,
			MirrorURLs:           settings.MirrorURLs,
			DiskReserveBytes:     uint64(settings.DiskReserveMiB) << 20,
			RepairBytesPerSecond: uint64(settings.RepairMiBPerSecond) << 20,
			Version:              version.Get(),
			FS:                   environment.FS,
			Stack:                environment.Stack,
			Now:                  environment.Now,
			Logger:               logger,
			Registerer:           environment.Registry,
		}
		if !environment.IsProcessShared {
			storeConfig.ProcessProbes = saturation.NewProcessProbes(int64(settings.MemoryLimitMiB) << 20)
		}
		if err := readStoreKeys(settings, &storeConfig); err != nil {
			return nil, err
		}
		if err := openStoreListeners(ctx, settings, &storeConfig); err != nil {
			return nil, err
		}
		instance, err := store.New(storeConfig)
		if err != nil {
			return nil, err
		}
		return &service{run: instance.Run, checkReadiness: func() error { return new(instance.GetStatus()).CheckReadiness() }}, nil
	})
}

func readStoreKeys(settings *config.Store, storeConfig *store.Config) (err error) {
	if storeConfig.Key, err = keyfile.Read(settings.KeyFile); err != nil {
		return fmt.Errorf("key_file: %w", err)
	}
	if settings.WebCertificateFile == "" {
		return nil
	}
	certificate, err := tls.LoadX509KeyPair(settings.WebCertificateFile, settings.WebKeyFile)
	if err != nil {
		return fmt.Errorf("web_certificate_file and web_key_file: %w", err)
	}
	storeConfig.WebCertificate = &certificate
	return nil
}

func openStoreListeners(ctx context.Context, settings *config.Store, storeConfig *store.Config) (err error) {
	if storeConfig.Listener, err = storeConfig.Stack.OpenListener(ctx, settings.ListenAddress); err != nil {
		return fmt.Errorf("listen_address: %w", err)
	}
	if settings.PlainListenAddress == "" {
		return nil
	}
	if storeConfig.PlainListener, err = storeConfig.Stack.OpenListener(ctx, settings.PlainListenAddress); err != nil {
		return fmt.Errorf("plain_listen_address: %w", err)
	}
	return nil
}
