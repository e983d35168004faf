package config

import "errors"

// DefaultStoreName is the name of a depot's first store.
const DefaultStoreName = "store-0"

// Store is the file of `fedledger store`.
type Store struct {
	Common
	KeyFile            string   `toml:"key_file" comment:"The depot's store key, which all stores of the depot share."`
	Name               string   `toml:"name" comment:"Name of this store in the depot's endpoints on the ledger."`
	ListenAddress      string   `toml:"listen_address" comment:"host:port of the TLS listener for units, readers, browsers and other stores."`
	PlainListenAddress string   `toml:"plain_listen_address" comment:"host:port of a plain HTTP listener for readers and the explorer, for example behind a cache.\nEmpty disables it."`
	WebCertificateFile string   `toml:"web_certificate_file" comment:"PEM certificate chain that browsers get. Empty generates a self-signed certificate.\nUnits and depots pin the store key instead."`
	WebKeyFile         string   `toml:"web_key_file" comment:"PEM private key of web_certificate_file."`
	InitialModelFile   string   `toml:"initial_model_file" comment:"The safetensors file of the genesis model. If it is empty or does not exist, the model is fetched\nfrom other stores, so at least one store needs it when the network first starts."`
	MirrorURLs         []string `toml:"mirror_urls" comment:"Stores or copies from which to fetch the ledger. Only a new store needs them, and only if the\naddresses or keys of the genesis file are no longer in use."`
	DiskReserveMiB     uint32   `toml:"disk_reserve_mib" comment:"Free disk space, beyond that for the next model, below which uploads are refused, so that the ledger still fits.\n0 selects the built-in reserve."`
	RepairMiBPerSecond uint16   `toml:"repair_mib_per_second" comment:"Highest download rate for restoring lost blobs and models.\n0 uses all the capacity that rounds leave idle."`
}

// NewStore returns the default configuration of a store.
func NewStore() *Store {
	return &Store{
		Common:        newCommon("store-data", "127.0.0.1:9701", defaultStoreMemoryLimitMiB),
		KeyFile:       "store.key",
		Name:          DefaultStoreName,
		ListenAddress: ":7701",
	}
}

// Validate implements File.
func (s *Store) Validate() error {
	errs := []error{
		s.validate(),
		requireValue("key_file", s.KeyFile),
		requireValue("name", s.Name),
		requireValue("listen_address", s.ListenAddress),
		s.validateListeners(listenerKey{"listen_address", s.ListenAddress}, listenerKey{"plain_listen_address", s.PlainListenAddress}),
	}
	if (s.WebCertificateFile == "") != (s.WebKeyFile == "") {
		errs = append(errs, errors.New("web_certificate_file and web_key_file must be set together"))
	}
	if s.WebKeyFile != "" && s.WebKeyFile == s.KeyFile {
		errs = append(errs, errors.New("web_key_file must differ from key_file, which signs attestations"))
	}
	return errors.Join(errs...)
}

func (s *Store) resolvePaths(directory string) {
	ResolvePaths(directory, &s.GenesisFile, &s.DataDirectory, &s.KeyFile, &s.WebCertificateFile, &s.WebKeyFile, &s.InitialModelFile)
}
