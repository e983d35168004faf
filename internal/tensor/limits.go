package tensor

// maxHeaderSize limits the JSON header of a safetensors file. The header of the
// largest schema has less than 2 MiB, which leaves room for metadata. The limits on
// tensors, ranks and elements are in package protocol.
const maxHeaderSize = 4 << 20
