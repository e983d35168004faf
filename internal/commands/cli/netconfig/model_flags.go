package netconfig

import (
	"github.com/spf13/pflag"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/modelfile"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/protocol"
)

// ModelFlags holds the flags that turn a safetensors file into a ledger configuration.
type ModelFlags struct {
	Parameters    ParameterFlags
	SchemaOptions tensor.SchemaOptions
	EncodingName  string
	// Source is set by BuildConfig.
	Source *modelfile.Source
}

func (f *ModelFlags) Register(flags *pflag.FlagSet) {
	AddSchemaFlags(flags, &f.SchemaOptions.FrozenPatterns, &f.SchemaOptions.TrainedPatterns,
		&f.SchemaOptions.LookupPatterns)
	AddEncodingFlag(flags, &f.EncodingName)
	f.Parameters.Register(flags)
}

func AddSchemaFlags(flags *pflag.FlagSet, frozenPatterns, trainedPatterns, lookupPatterns *[]string) {
	flags.StringArrayVar(frozenPatterns, "freeze", nil, "do not train the tensors whose names match the glob `PATTERN` (repeatable)")
	flags.StringArrayVar(trainedPatterns, "train", nil,
		"train only the tensors that match the glob `PATTERN` (repeatable; default: as the file declares, or all)")
	flags.StringArrayVar(lookupPatterns, "lookup-table", nil,
		"treat the matrices that match `PATTERN` as embeddings, or with '' none "+
			"(repeatable; default: as the file declares, or by name and shape)")
}

// BuildConfig returns the configuration and files of the model at modelPath, or of the
// built-in model if modelPath is empty. Only the built-in model has a default bound.
// The network's protocol version and unitCount limit the default encoding.
func (f *ModelFlags) BuildConfig(modelPath string, committee protocol.Committee, base protocol.Parameters,
	version uint64, unitCount int,
) (*protocol.Config, *aggregate.Files, error) {
	source, err := ReadSource(modelPath, f.SchemaOptions, version)
	if err != nil {
		return nil, nil, err
	}
	f.Source = source
	model, schema := source.Model, source.Schema
	base.L2Bounds = []protocol.Float32{protocol.NewFloat32(crowding.DefaultL2Bound)}
	if modelPath != "" {
		base.L2Bounds = nil
	}
	config := &protocol.Config{Schema: *schema}
	if config.Parameters, err = f.Parameters.OverrideParameters(base); err != nil {
		return nil, nil, err
	}
	defaultEncoding := config.SelectDefaultEncoding(unitCount)
	switch version {
	case protocol.Version1:
		defaultEncoding = protocol.EncodingInt8
	case protocol.Version2:
		defaultEncoding = protocol.EncodingRotated1Bit
	}
	if err := config.Schema.SelectEncodings(f.EncodingName, defaultEncoding); err != nil {
		return nil, nil, cmdutil.NewUsageError("%w", err)
	}
	if len(config.Parameters.L2Bounds) != len(schema.Groups) {
		names := make([]string, len(schema.Groups))
		for groupIndex, group := range schema.Groups {
			names[groupIndex] = group.Name
		}
		return nil, nil, cmdutil.NewUsageError("--l2-bound needs one value for each of the tensor groups %q; fedledger calibrate recommends them", names)
	}
	if err := config.Validate(committee); err != nil {
		return nil, nil, cmdutil.NewUsageError("%w", err)
	}
	files, err := aggregate.NewInitialFiles(&config.Schema, model.Encode())
	return config, files, err
}

func AddEncodingFlag(flags *pflag.FlagSet, name *string) {
	flags.StringVar(name, "encoding", "", "`ENCODING` of the updates of weights: "+protocol.EncodingNames+
		" (default: 1bit with the most slices that the sample supports, or int8 for a small model)")
}

// ReadSource returns the checkpoint at path as a network of version holds it, or the untrained built-in model if
// path is empty. The built-in trainer changes every tensor and has no lookup table, so its schema is the same in all
// versions.
func ReadSource(path string, options tensor.SchemaOptions, version uint64) (source *modelfile.Source, err error) {
	if path == "" {
		source = &modelfile.Source{Model: crowding.NewInitialModel(0)}
		source.Schema, err = tensor.InferSchema(source.Model, options)
	} else {
		options.Version = version
		source, err = modelfile.ReadSource(path, options)
	}
	return source, cmdutil.MarkUsageError(err)
}
