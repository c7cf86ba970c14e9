package directory

import (
	"cmp"
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
)

// mostPartBytes keeps a request within the API's limit of 131,072 nested messages and list elements, since each takes at least two bytes.
// A part may pass it by one key, provider or record.
const mostPartBytes = 192 << 10

// CatalogParts divides the copy of a catalog to a standby that has an earlier one. A small catalog goes whole.
// The caller must have found that it continues the standby's. Only the last part gives the standby its version, so a copy
// that is cut short is made again.
func CatalogParts(has *v1.Catalog, whole *v1.CopyCatalogRequest) []*v1.CopyCatalogRequest {
	if whole.SizeVT() <= mostPartBytes {
		return []*v1.CopyCatalogRequest{whole}
	}
	var parts []*v1.CopyCatalogRequest
	size := mostPartBytes
	partFor := func(element interface{ SizeVT() int }) *v1.CopyCatalogRequest {
		if size >= mostPartBytes {
			part := &v1.CopyCatalogRequest{Cluster: whole.Cluster, Version: whole.Version, Catalog: &v1.Catalog{}, Part: &v1.CatalogPart{}}
			parts, size = append(parts, part), 0
		}
		size += element.SizeVT() + elementFraming
		return parts[len(parts)-1]
	}
	providers, _ := diff(has.GetProviders(), whole.Catalog.Providers)
	for _, p := range providers {
		c := partFor(p).Catalog
		c.Providers = append(c.Providers, p)
	}
	keys, _ := diff(has.GetKeys(), whole.Catalog.Keys)
	for _, k := range keys {
		c := partFor(k).Catalog
		c.Keys = append(c.Keys, k)
	}
	records, places := diff(has.GetAudit(), whole.Catalog.Audit)
	for i, record := range records {
		part := partFor(record)
		part.Catalog.Audit, part.Part.AuditPlaces = append(part.Catalog.Audit, record), append(part.Part.AuditPlaces, places[i])
	}
	rest := &v1.Catalog{Feeds: whole.Catalog.Feeds, Retentions: whole.Catalog.Retentions}
	return append(parts, &v1.CopyCatalogRequest{Cluster: whole.Cluster, Version: whole.Version, Catalog: rest, Part: &v1.CatalogPart{Last: true}})
}

// elementFraming covers an element's tag, length and place.
const elementFraming = 8

// checkPart fails if a part would undo a change, as one from a relay that has been overtaken could, or leave a gap in the audit log.
func checkPart(own *v1.Catalog, r *v1.CopyCatalogRequest) error {
	keys, providers := map[string]bool{}, map[chores.Provider]bool{}
	for _, k := range r.Catalog.GetKeys() {
		keys[k.Key.GetName()] = true
	}
	for _, p := range r.Catalog.GetProviders() {
		providers[nameInCatalog(p)] = true
	}
	replaced := &v1.Catalog{
		Keys:      slices.DeleteFunc(slices.Clone(own.Keys), func(k *v1.CatalogKey) bool { return !keys[k.Key.GetName()] }),
		Providers: slices.DeleteFunc(slices.Clone(own.Providers), func(p *v1.CatalogProvider) bool { return !providers[nameInCatalog(p)] }),
	}
	if r.Part.Last {
		replaced.Retentions = own.Retentions
	}
	return cmp.Or(CheckContinues(replaced, r.Catalog), checkPlaces(r.Part.AuditPlaces, len(r.Catalog.GetAudit()), len(own.Audit)))
}

func checkPlaces(places []uint32, records, logged int) error {
	if len(places) != records {
		return fmt.Errorf("the part has %d records, and places for %d", records, len(places))
	}
	for _, place := range places {
		if int(place) > logged {
			return fmt.Errorf("the part has a record for place %d of an audit log of %d", place, logged)
		}
		logged = max(logged, int(place)+1)
	}
	return nil
}
