package history

// unitPageIndex stands for a large unitRegistry from version 3.
type unitPageIndex struct {
	_     struct{} `cbor:",toarray"`
	Pages [256]digest
}

// listUnitPages returns the pages of body, the object that the units of a state name, if it has any.
func listUnitPages(body []byte) []digest {
	var index unitPageIndex
	if decodingMode.Unmarshal(body, &index) != nil {
		return nil
	}
	return index.Pages[:]
}

// decodeActiveUnits returns a registry with the active units of the object with hash, or nil.
func (c *checker) decodeActiveUnits(hash digest) *unitRegistry {
	if _, isCached := c.unitRegistries[hash]; isCached {
		return c.unitRegistries[hash]
	}
	pageHashes := listUnitPages(c.record.Bodies[hash])
	if pageHashes == nil {
		return decodeCachedBody(c, c.unitRegistries, hash)
	}
	joined := &unitRegistry{}
	for _, pageHash := range pageHashes {
		page := decodeCachedBody(c, c.unitRegistries, pageHash)
		if page == nil {
			return nil
		}
		joined.Active = append(joined.Active, page.Active...)
	}
	c.unitRegistries[hash] = joined
	return joined
}
