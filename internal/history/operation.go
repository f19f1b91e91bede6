package history

import (
	"encoding/binary"
	"math"
)

// keyState is what the checker knows of a key's value at one point.
type keyState struct {
	value     Value
	isUnknown bool // The value depends on a write whose outcome or order is unknown.
}

var unknownState = keyState{isUnknown: true}

func (o Operation) isWrite() bool {
	return o.Kind == OperationSet || o.Kind == OperationInsert || o.Kind == OperationDelete || o.Kind == OperationAdd
}

// applyToKey is the reference model of an operation. On an unknown state, every condition is assumed to hold.
func (o Operation) applyToKey(state keyState) (next keyState, isSuccess bool) {
	switch o.Kind {
	case OperationSet:
		return keyState{value: o.Value}, true
	case OperationInsert:
		return keyState{value: o.Value}, state.isUnknown || !state.value.IsPresent
	case OperationDelete:
		return keyState{}, true
	case OperationCompare:
		return keyState{value: o.Value}, state.isUnknown || state.value == o.Value
	case OperationRequire:
		return state, state.isUnknown || state.value.IsPresent
	case OperationAdd:
		if state.isUnknown {
			return state, true
		}
		value, isSuccess := o.addDelta(state.value)
		return keyState{value: value}, isSuccess
	}
	return state, true
}

func (o Operation) addDelta(value Value) (Value, bool) {
	var number int64
	if value.IsPresent {
		if len(value.Data) != 8 {
			return value, false
		}
		number = int64(binary.BigEndian.Uint64([]byte(value.Data)))
	}
	if o.Delta > 0 && number > math.MaxInt64-o.Delta || o.Delta < 0 && number < math.MinInt64-o.Delta {
		return value, false
	}
	number += o.Delta
	return NewValue(binary.BigEndian.AppendUint64(nil, uint64(number))), o.Minimum == nil || number >= *o.Minimum
}
