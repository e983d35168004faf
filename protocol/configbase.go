package protocol

import "reflect"

// ConfigBase is the configuration from which the author of a proposal derived a new one.
type ConfigBase struct {
	_          struct{}   `cbor:",toarray"`
	Parameters Parameters `json:"parameters"`
	// Schema is HashWithoutEncodings of the schema.
	Schema Hash `json:"schema"`
}

// IsChangingConfig reports whether a replaces the parameters.
func (a *Action) IsChangingConfig() bool { return a.ChangeParameters != nil || a.ReplaceModel != nil }

// SetBase records that the action of p derives from config, if its version and action have a base.
func (p *Proposal) SetBase(config *Config) {
	if p.Version >= Version2 && p.Action.IsChangingConfig() {
		p.Base = &ConfigBase{Parameters: config.Parameters, Schema: config.Schema.HashWithoutEncodings()}
	}
}

// MergeConfig returns current with the changes of p, whose action changes the configuration. A
// parameter that p leaves at the value of its base keeps the value of current, so proposals that
// were prepared together do not undo each other.
func (p *Proposal) MergeConfig(current *Config) (Config, error) {
	if p.Action.SetEncoding != nil {
		return p.Action.SetEncoding.applyToConfig(*current)
	}
	merged := *current
	if p.Action.ReplaceModel != nil {
		merged = p.Action.ReplaceModel.Config
	} else {
		merged.Parameters = *p.Action.ChangeParameters
	}
	if p.Base == nil {
		return merged, nil
	}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Parameters]()) {
		if !field.IsExported() || field.Anonymous {
			continue
		}
		selectField := func(parameters *Parameters) reflect.Value {
			return reflect.ValueOf(parameters).Elem().FieldByIndex(field.Index)
		}
		// A list of numbers has one element per group or tensor, so it belongs to one schema.
		isList := field.Type == reflect.TypeFor[[]Float32]()
		switch proposed := selectField(&merged.Parameters); {
		case isList && p.Action.ReplaceModel != nil:
		case HashValue(proposed.Interface()) == HashValue(selectField(&p.Base.Parameters).Interface()):
			proposed.Set(selectField(&current.Parameters))
		case isList && p.Base.Schema != current.Schema.HashWithoutEncodings():
			return Config{}, Errorf(CodeInvalidValue, "the proposal changes the bounds or limits of a model that has since been replaced; create it again")
		}
	}
	return merged, nil
}
