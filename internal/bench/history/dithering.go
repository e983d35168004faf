package history

import (
	"crypto/sha256"
	"crypto/sha3"
	"hash/crc32"
)

// Extension keys of Parameters and ModelHashes.
const ditheredCopiesKey, ditheredHashesKey = 12, 2

// hashDitheredCopy derives variant 1 or 2 of the 8-bit copy quantized.
func (l schemaLayout) hashDitheredCopy(quantized []byte, variant byte) digest {
	file, table := []byte{'F', 'L', 'D', '0' + variant, 1, 0, 0, 0}, sha3.SumSHAKE128([]byte("fedledger dither"), 1280)
	for _, tensor := range l.tensors {
		isExact := tensor.isExact()
		for index := range tensor.elementCount {
			if !isExact && index%chunkLength == 0 {
				file = append(file, quantized[len(file):][:4]...)
			}
			element, offset := quantized[len(file):], (table[index/chunkLength%1024+index%chunkLength]+variant)%2
			switch {
			case !isExact && tensor.Group < 0:
				file = append(file, element[0])
			case !isExact:
				file = append(file, byte((int(int8(element[0]))+int(offset))>>1))
			case tensor.Group < 0 || tensor.Dtype == "I64":
				file = append(file, element[:tensor.elementSize]...)
			default:
				bits := littleEndian.Uint32(element)
				file = littleEndian.AppendUint32(file, bits&(1<<31)|min((bits%(1<<31)+0x4000+0x8000*uint32(offset))>>16, 0x7f7f)<<16)
			}
		}
	}
	source := sha256.Sum256(quantized)
	file = append(file, source[:]...)
	return sha256.Sum256(littleEndian.AppendUint32(file, crc32.ChecksumIEEE(file)))
}
