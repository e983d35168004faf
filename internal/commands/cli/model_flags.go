package cli

import (
	"github.com/spf13/pflag"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/modelfile"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/protocol"
)

// modelFlags holds the flags that turn a safetensors file into a ledger configuration.
type modelFlags struct {
	parameters    parameterFlags
	schemaOptions tensor.SchemaOptions
	encodingName  string
	// source is set by buildConfig.
	source *modelfile.Source
}

func (f *modelFlags) register(flags *pflag.FlagSet) {
	addSchemaFlags(flags, &f.schemaOptions.FrozenPatterns, &f.schemaOptions.TrainedPatterns,
		&f.schemaOptions.LookupPatterns)
	addEncodingFlag(flags, &f.encodingName)
	f.parameters.register(flags)
}

func addSchemaFlags(flags *pflag.FlagSet, frozenPatterns, trainedPatterns, lookupPatterns *[]string) {
	flags.StringArrayVar(frozenPatterns, "freeze", nil, "do not train the tensors whose names match the glob `PATTERN` (repeatable)")
	flags.StringArrayVar(trainedPatterns, "train", nil,
		"train only the tensors that match the glob `PATTERN` (repeatable; default: as the file declares, or all)")
	flags.StringArrayVar(lookupPatterns, "lookup-table", nil,
		"treat the matrices that match `PATTERN` as embeddings, or with '' none "+
			"(repeatable; default: as the file declares, or by name and shape)")
}

// buildConfig returns the configuration and files of the model at modelPath, or of the
// built-in model if modelPath is empty. Only the built-in model has a default bound.
// The network's protocol version and unitCount limit the default encoding.
func (f *modelFlags) buildConfig(modelPath string, committee protocol.Committee, base protocol.Parameters,
	version uint64, unitCount int,
) (*protocol.Config, *aggregate.Files, error) {
	source, err := readSource(modelPath, f.schemaOptions, version)
	if err != nil {
		return nil, nil, err
	}
	f.source = source
	model, schema := source.Model, source.Schema
	base.L2Bounds = []protocol.Float32{protocol.NewFloat32(crowding.DefaultL2Bound)}
	if modelPath != "" {
		base.L2Bounds = nil
	}
	config := &protocol.Config{Schema: *schema}
	if config.Parameters, err = f.parameters.overrideParameters(base); err != nil {
		return nil, nil, err
	}
	defaultEncoding := config.SelectDefaultEncoding(unitCount)
	switch version {
	case protocol.Version1:
		defaultEncoding = protocol.EncodingInt8
	case protocol.Version2:
		defaultEncoding = protocol.EncodingRotated1Bit
	}
	if err := config.Schema.SelectEncodings(f.encodingName, defaultEncoding); err != nil {
		return nil, nil, newUsageError("%w", err)
	}
	if len(config.Parameters.L2Bounds) != len(schema.Groups) {
		names := make([]string, len(schema.Groups))
		for groupIndex, group := range schema.Groups {
			names[groupIndex] = group.Name
		}
		return nil, nil, newUsageError("--l2-bound needs one value for each of the tensor groups %q; fedledger calibrate recommends them", names)
	}
	if err := config.Validate(committee); err != nil {
		return nil, nil, newUsageError("%w", err)
	}
	files, err := aggregate.NewInitialFiles(&config.Schema, model.Encode())
	return config, files, err
}
