package httpapi

// Resource is something of which a store can run short.
type Resource string

// Values of Resource.
const (
	ResourceCPU         Resource = "cpu"
	ResourceDisk        Resource = "disk"
	ResourceLink        Resource = "link"
	ResourceMemory      Resource = "memory"
	ResourceDescriptors Resource = "descriptors"
)

// Resources holds every Resource. The caller must not modify it.
var Resources = []Resource{ResourceCPU, ResourceDisk, ResourceLink, ResourceMemory, ResourceDescriptors}
