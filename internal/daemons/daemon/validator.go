package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/validator"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/protocol"
)

// RunValidator runs a validator.
func RunValidator(ctx context.Context, settings *config.Validator, environment Environment) error {
	return runService(ctx, "validator", &settings.Common, environment, func(network *protocol.Network, logger *slog.Logger) (*service, error) {
		if err := network.CheckUnitList(); err != nil {
			return nil, err
		}
		key, err := keyfile.Read(settings.KeyFile)
		if err != nil {
			return nil, fmt.Errorf("key_file: %w", err)
		}
		listener, err := environment.Stack.OpenListener(ctx, settings.ListenAddress)
		if err != nil {
			return nil, fmt.Errorf("listen_address: %w", err)
		}
		var bootstrapPeers []validator.BootstrapPeer
		for _, peer := range settings.BootstrapPeers {
			bootstrapPeers = append(bootstrapPeers, validator.BootstrapPeer{Address: peer.Address, Key: peer.Key})
		}
		instance, err := validator.New(validator.Config{
			Network:        network,
			Key:            key,
			Directory:      settings.DataDirectory,
			FS:             environment.FS,
			Listener:       listener,
			Stack:          environment.Stack,
			BootstrapPeers: bootstrapPeers,
			Now:            environment.Now,
			Logger:         logger,
			Registerer:     environment.Registry,
			Interceptor:    environment.Interceptor,
			GetLocalTimeOffset: func() time.Duration {
				offset := time.Duration(settings.TimeOffsetSeconds) * time.Second
				if environment.GetTimeShift != nil {
					offset += environment.GetTimeShift()
				}
				return offset
			},
		})
		if err != nil {
			return nil, err
		}
		return &service{run: instance.Run, checkReadiness: instance.CheckReadiness}, nil
	})
}
