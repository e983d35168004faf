//go:build external

package differential

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/protocol"
)

var (
	mutatedFloats = []float64{0, math.Copysign(0, -1), -1, 1e-40, 0.25, 0.5, 1, 1.0000001, 2, 8192, math.MaxFloat32, math.Inf(1), math.NaN()}
	mutatedTexts  = []string{
		"", " ", "a", "A", "a b", "a/b", "..", "é", "\x00", "a\n", "\u202e", "\xff", "weights", "int8", "1bit", "1bit/8", "1bit/3", "private", "UTC",
		"host:1", "host:0", "host:65536", "host:+1", "host:01", ":1", "[::1]:1", "::1:1", "[host]:1", "depot-1", "store-0",
		strings.Repeat("a", 63), strings.Repeat("a", 64), strings.Repeat("a", 65), strings.Repeat("é", 128), strings.Repeat("a", 257),
	}
)

// listMutableValues returns value and each value inside it. A byte array is one value.
func listMutableValues(value reflect.Value) (values []reflect.Value) {
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			if field := value.Field(index); field.CanSet() && (value.Type() != reflect.TypeFor[protocol.Action]() || !field.IsNil()) {
				values = append(values, listMutableValues(field)...)
			}
		}
		return values
	case reflect.Pointer:
		if !value.IsNil() {
			values = listMutableValues(value.Elem())
		}
	case reflect.Array:
		if value.Type().Elem().Kind() != reflect.Uint8 {
			return listMutableValues(value.Index(0))
		}
	case reflect.Slice:
		for index := range min(value.Len(), 2) {
			values = append(values, listMutableValues(value.Index(index))...)
		}
	default:
	}
	return append(values, value)
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// mutateValue changes one value inside the structure that pointer names. keys are likely values of a key.
func mutateValue(random *rand.Rand, pointer any, keys []protocol.PublicKey) {
	value := drawElement(random, listMutableValues(reflect.ValueOf(pointer).Elem()))
	drawNumber := func(old uint64) uint64 {
		return drawElement(random, []uint64{0, 1, old - 1, old + 1, 2 * old, random.Uint64N(10), 1<<random.IntN(64) - random.Uint64N(2), math.MaxUint64})
	}
	switch kind := value.Kind(); {
	case value.Type() == reflect.TypeFor[protocol.Float32]():
		value.SetUint(uint64(math.Float32bits(float32(drawElement(random, mutatedFloats)))))
	case value.Type() == reflect.TypeFor[protocol.PublicKey]() && random.IntN(4) > 0:
		value.Set(reflect.ValueOf(drawElement(random, keys)))
	case value.CanUint():
		value.SetUint(drawNumber(value.Uint()))
	case value.CanInt():
		value.SetInt(int64(drawNumber(uint64(value.Int()))))
	case kind == reflect.Bool:
		value.SetBool(!value.Bool())
	case kind == reflect.String:
		value.SetString(drawElement(random, mutatedTexts))
	case kind == reflect.Pointer && value.IsNil():
		value.Set(reflect.New(value.Type().Elem()))
	case kind == reflect.Slice && value.Len() == 0:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
	case kind == reflect.Slice:
		switch random.IntN(3) {
		case 0:
			value.Set(value.Slice(1, value.Len()))
		case 1:
			value.Set(reflect.Append(value, value.Index(value.Len()-1)))
		default:
			reflect.Swapper(value.Interface())(0, value.Len()-1)
		}
	case kind == reflect.Array && (value.IsZero() || random.IntN(2) == 0):
		element := value.Index(random.IntN(value.Len()))
		element.SetUint(element.Uint() ^ 1)
	default:
		value.SetZero()
	}
}

func listKnownKeys(roster *protocol.Roster, unitKeys []*protocol.PrivateKey) []protocol.PublicKey {
	keys := slices.Concat(roster.GetOperatorKeys()[:2], roster.GetValidatorKeys()[:2], []protocol.PublicKey{delegateKey.GetPublicKey(), {1}})
	for _, key := range unitKeys {
		keys = append(keys, key.GetPublicKey())
	}
	return keys
}
