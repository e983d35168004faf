package client

import (
	"context"

	"github.com/ciderlane/fedledger/internal/platform/parallel"
	"github.com/ciderlane/fedledger/protocol"
)

// maxParallelUnitPages limits the concurrent requests of GetUnits.
const maxParallelUnitPages = 8

// GetUnits returns the registry that hash, a protocol.State.Units, names.
func (c *Client) GetUnits(ctx context.Context, hash protocol.Hash) (*protocol.UnitRegistry, error) {
	units, index, err := c.getUnitsOrIndex(ctx, hash)
	if index == nil {
		return units, err
	}
	var pages [protocol.UnitPageCount]*protocol.UnitRegistry
	err = parallel.ForEach(ctx, len(pages), maxParallelUnitPages, func(ctx context.Context, pageIndex int) (err error) {
		pages[pageIndex], err = GetTypedObject[protocol.UnitRegistry](ctx, c, index.Pages[pageIndex])
		return err
	})
	if err != nil {
		return nil, err
	}
	return protocol.JoinUnitPages(&pages), nil
}

// FindUnit is protocol.UnitRegistry.FindUnit for the registry of GetUnits. Of a paged registry, it
// downloads one page.
func (c *Client) FindUnit(ctx context.Context, hash protocol.Hash, key protocol.PublicKey) (protocol.Unit, error) {
	units, index, err := c.getUnitsOrIndex(ctx, hash)
	if index != nil {
		units, err = GetTypedObject[protocol.UnitRegistry](ctx, c, index.Pages[key[0]])
	}
	if err != nil {
		return protocol.Unit{}, err
	}
	return units.FindUnit(key)
}

// getUnitsOrIndex returns the object with hash as exactly one of its two types, or an error.
func (c *Client) getUnitsOrIndex(ctx context.Context, hash protocol.Hash) (*protocol.UnitRegistry, *protocol.UnitPageIndex, error) {
	data, err := c.GetObject(ctx, hash)
	if protocol.IsUnitPageIndex(data) {
		index, err := decodeObject[protocol.UnitPageIndex](data, err)
		return nil, index, err
	}
	units, err := decodeObject[protocol.UnitRegistry](data, err)
	return units, nil, err
}
