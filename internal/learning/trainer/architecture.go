package trainer

import (
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

// ArchitectureLister is a Trainer that declares the architectures that it can run.
type ArchitectureLister interface {
	// ListArchitectures may be called concurrently. An external program declares its architectures in
	// each result, so the list is empty until it has run.
	ListArchitectures() []protocol.Architecture
}

// ListArchitectures returns the architectures that t declares, if any.
func ListArchitectures(t Trainer) []protocol.Architecture {
	if lister, isLister := t.(ArchitectureLister); isLister {
		return lister.ListArchitectures()
	}
	return nil
}

// GetArchitecture returns the architecture of model.
func GetArchitecture(model *tensor.Model) protocol.Architecture {
	schema := protocol.Schema{Tensors: model.ListSpecs()}
	return schema.GetArchitecture()
}
