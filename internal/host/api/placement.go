package api

import (
	"context"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

// maxWarmWorkspaceCount bounds a reply that every gateway asks for each second.
const maxWarmWorkspaceCount = 32

// recentWorkspaces are those that this worker has last imported or forked, and so has data of.
type recentWorkspaces struct{ names *lru.Cache[string, struct{}] }

func newRecentWorkspaces() recentWorkspaces {
	names, _ := lru.New[string, struct{}](maxWarmWorkspaceCount) // It fails only for a size below 1.
	return recentWorkspaces{names}
}

// recordUse adds the workspace of ref, unless the call that used it has failed with err.
func (w recentWorkspaces) recordUse(ref string, err error) {
	if parsed, _ := naming.ParseRef(ref); err == nil && parsed.Name != "" {
		w.names.Add(parsed.Name, struct{}{})
	}
}

// describePlacement returns nil except to a gateway.
func (s *Service) describePlacement(ctx context.Context) *tinev1.PlacementStatus {
	if !isFromGateway(ctx) {
		return nil
	}
	return &tinev1.PlacementStatus{
		MaxMountCount: uint64(s.Mounts.MaxMountCount), WarmWorkspaces: s.listWarmWorkspaces(),
		FencedMounts: s.Mounts.ListFenced(),
	}
}

// listWarmWorkspaces judges a trunk by its hot set, and any other workspace by its recent use.
func (s *Service) listWarmWorkspaces() []string {
	names := s.recent.names.Keys()
	for _, trunk := range s.Data.Profiles.ListTrunks() {
		if trunk.AccessCount == 0 {
			continue
		}
		names = slices.DeleteFunc(names, func(name string) bool { return name == trunk.Name })
		if trunk.IsWarm() {
			names = append(names, trunk.Name)
		}
	}
	return names
}
