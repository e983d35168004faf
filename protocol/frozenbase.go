package protocol

import (
	"crypto/sha256"
	"io"
)

const (
	// MaxFrozenBaseSize limits the file of a frozen base.
	MaxFrozenBaseSize int64 = 4 << 30
	// FrozenPieceSize is the size of each piece of that file but the last. It bounds what a corrupt
	// source, a power loss or a damaged block makes a unit download again.
	FrozenPieceSize = 4 << 20
)

// SchemaExtension holds the fields that later versions add to Schema.
type SchemaExtension struct {
	FrozenBase *FrozenBase `cbor:"1,keyasint,omitempty,omitzero" json:"frozen_base,omitzero" version:"5"`
}

// FrozenBase identifies a safetensors file with further tensors of every model of a schema. No rule reads
// them, so they keep their dtypes and count toward no limit of the schema. See journal/frozen-bases.md.
type FrozenBase struct {
	_    struct{} `cbor:",toarray"`
	Hash Hash     `json:"hash"`
	Size int64    `json:"size"`
	// Pieces holds the SHA-256 of each piece of the file.
	Pieces []Hash `json:"pieces"`
	// Architecture covers the tensors of both the file and the schema.
	Architecture Architecture `json:"architecture"`
}

// HashFrozenBase returns the description of the file that reader yields, without Architecture.
func HashFrozenBase(reader io.Reader) (*FrozenBase, error) {
	base := &FrozenBase{}
	return base, base.hashContent(reader, func(int, Hash) error { return nil })
}

// hashContent fills the empty b from reader, and stops at the first error of checkPiece.
func (b *FrozenBase) hashContent(reader io.Reader, checkPiece func(pieceIndex int, hash Hash) error) error {
	for fileHasher := sha256.New(); ; {
		pieceHasher := sha256.New()
		size, err := io.Copy(io.MultiWriter(fileHasher, pieceHasher), io.LimitReader(reader, FrozenPieceSize))
		if err != nil || size == 0 {
			b.Hash = Hash(fileHasher.Sum(nil))
			return err
		}
		b.Size, b.Pieces = b.Size+size, append(b.Pieces, Hash(pieceHasher.Sum(nil)))
		if err := checkPiece(len(b.Pieces)-1, b.Pieces[len(b.Pieces)-1]); err != nil {
			return err
		}
	}
}

// CheckContent requires that reader yields the file of b. It reads no further than the first wrong piece.
func (b *FrozenBase) CheckContent(reader io.Reader) error {
	var actual FrozenBase
	err := actual.hashContent(io.LimitReader(reader, b.Size+1), func(pieceIndex int, hash Hash) error {
		if pieceIndex >= len(b.Pieces) || hash != b.Pieces[pieceIndex] {
			return Errorf(CodeHashMismatch, "piece %d does not belong to the frozen base %s", pieceIndex, b.Hash)
		}
		return nil
	})
	if err == nil && (actual.Hash != b.Hash || actual.Size != b.Size) {
		return Errorf(CodeHashMismatch, "frozen base has %d bytes and hash %s, expected %d and %s",
			actual.Size, actual.Hash, b.Size, b.Hash)
	}
	return err
}

// LocatePiece returns the position of a piece within the file.
func (b *FrozenBase) LocatePiece(pieceIndex int) (offset, size int64) {
	offset = int64(pieceIndex) * FrozenPieceSize
	return offset, min(FrozenPieceSize, b.Size-offset)
}

// GetHash returns the hash of the file, or zero if b is nil.
func (b *FrozenBase) GetHash() Hash {
	if b == nil {
		return Hash{}
	}
	return b.Hash
}

// validate accepts nil.
func (b *FrozenBase) validate() error {
	if b == nil {
		return nil
	}
	if b.Hash == (Hash{}) || b.Size < 1 || b.Size > MaxFrozenBaseSize ||
		int64(len(b.Pieces)) != (b.Size+FrozenPieceSize-1)/FrozenPieceSize {
		return Errorf(CodeInvalidValue, "frozen base has %d bytes and %d pieces, expected a hash, 1 to %d bytes "+
			"and one piece per %d", b.Size, len(b.Pieces), MaxFrozenBaseSize, FrozenPieceSize)
	}
	return b.Architecture.Validate()
}

// ListFiles returns the hashes of the files that stores keep for m. Many versions share a frozen base, which is last.
func (m *ModelHashes) ListFiles() []Hash {
	if m.FrozenBase == (Hash{}) {
		return []Hash{m.Model, m.Quantized, m.Optimizer}
	}
	return []Hash{m.Model, m.Quantized, m.Optimizer, m.FrozenBase}
}

type plainSchema Schema

// MarshalCBOR implements cbor.Marshaler.
func (s *Schema) MarshalCBOR() ([]byte, error) { return encodeExtensible(s) }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (s *Schema) UnmarshalCBOR(data []byte) error { return decodeExtensible(data, (*plainSchema)(s)) }
