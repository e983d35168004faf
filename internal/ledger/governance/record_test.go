package governance

import (
	"reflect"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func TestEveryActionHasItsOwnDescription(t *testing.T) {
	for field := range reflect.TypeFor[protocol.Action]().Fields() {
		var action protocol.Action
		reflect.ValueOf(&action).Elem().FieldByIndex(field.Index).Set(reflect.New(field.Type.Elem()))
		expected, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if actual, _ := describeAction(&action, &protocol.Roster{}, 1); actual != expected {
			t.Errorf("action %s is described as %s", expected, actual)
		}
	}
}
