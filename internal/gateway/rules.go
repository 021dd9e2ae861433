package gateway

import (
	"context"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// A method or a request field that these tables lack is denied, and fails TestEveryMethodAndFieldHasARule.
// To serve a new method, give it an entry in methodRules, and each of its fields one in fieldRules. If its response
// names a workspace that the request does not, also see redactResponse, and package access for listings.

// routeFunc chooses the hosts for an authorized call, and sends it to them with call.send.
type routeFunc func(g *Gateway, ctx context.Context, c *call) error

// methodRule has either a route, or the reason why the method is denied.
type methodRule struct {
	route  routeFunc
	class  callClass
	denial string
}

const (
	operatorDenial = "it is for operators, on a host's socket"
	pathDenial     = "it names a path of a host"
)

var methodRules = map[protoreflect.Name]methodRule{
	"Fork":             {route: (*Gateway).routeFork},
	"MountWorkspace":   {route: (*Gateway).routeNewMount},
	"MoveWorkspace":    {route: (*Gateway).moveWorkspace},
	"CreateCheckpoint": {route: (*Gateway).routeToMount},
	"GetStatus":        {route: (*Gateway).routeStatus},
	"WriteFile":        {route: (*Gateway).routeToMount},
	"Unmount":          {route: (*Gateway).routeToMount},
	"Discard":          {route: (*Gateway).routeToMount},
	"Rescue":           {route: (*Gateway).routeToMount},
	"Restore":          {route: (*Gateway).routeToMount},
	"Advance":          {route: (*Gateway).routeToMount},
	"GetProgress":      {route: (*Gateway).routeToRunningCall},
	"Delete":           {route: (*Gateway).routeToAnyHost},
	"UpdateWorkspace":  {route: (*Gateway).routeToAnyHost},
	"ListCheckpoints":  {route: (*Gateway).routeToAnyHost, class: readClass},
	"ListWorkspaces":   {route: (*Gateway).routeToAnyHost, class: readClass},
	"ListEvents":       {route: (*Gateway).routeToAnyHost, class: eventClass},
	"Diff":             {route: (*Gateway).routeToAnyHost, class: readClass},
	"ListDirectory":    {route: (*Gateway).routeToAnyHost, class: readClass},
	"StreamFile":       {route: (*Gateway).routeToAnyHost, class: transferClass},
	"StreamPatch":      {route: (*Gateway).routeToAnyHost, class: transferClass},
	"StreamArchive":    {route: (*Gateway).routeToAnyHost, class: transferClass},
	"Upload":           {route: (*Gateway).routeToAnyHost, class: transferClass},

	"Import":         {denial: pathDenial + "; send the source with Upload"},
	"Export":         {denial: pathDenial + "; use StreamArchive"},
	"Verify":         {denial: operatorDenial},
	"CollectGarbage": {denial: operatorDenial},
	"GetHostStatus":  {denial: operatorDenial},
	"WarmTrunk":      {denial: operatorDenial},
	"ForgetTrunk":    {denial: operatorDenial},
	"SetDraining":    {denial: operatorDenial},
	"Upgrade":        {denial: operatorDenial},

	"FindSearchCandidates": {denial: "it is for a process that has the mount, on a socket of its host"},
	"BuildSearchIndex":     {denial: operatorDenial},
	"ListSearchIndexes":    {denial: operatorDenial},
	"DeleteSearchIndexes":  {denial: operatorDenial},
}

type messageRules = map[protoreflect.Name]fieldRule

// fieldRules has a rule for each field of the requests of the routed methods, and of the messages in them.
// A rule runs only if its field is set.
var fieldRules = map[protoreflect.Name]messageRules{
	"ForkRequest": {
		"request_id": allow, "ref": readRef, "name": writeName, "path": denyHostPath, "no_mount": allow, "wait": allow,
		"workspace_options": checkNested, "mount_options": checkNested, "advance_to": readRef,
		"git_settings": checkNested, "owner_pid": deny("it names a process of a host"), "host": allow,
	},
	"MountWorkspaceRequest": {
		"request_id": allow, "ref": checkMountedRef, "path": denyHostPath, "force": allow, "read_only": allow,
		"mount_options": checkNested, "reset_options": allow, "host": allow,
	},
	"MoveWorkspaceRequest": {
		"request_id": allow, "mount": writeMount, "host": allow, "discard_excluded": allow, "message": allow,
	},
	"CreateCheckpointRequest": {"request_id": allow, "mount": writeMount, "message": allow, "labels": checkLabels},
	"GetStatusRequest":        {"mount": readMount, "page_size": allow, "page_token": allow},
	"WriteFileRequest": {
		"request_id": allow, "mount": writeMount, "file_path": allow, "data": allow, "append": allow,
	},
	// These two may remove a read-only mount. The host requires the right to write for any other.
	"UnmountRequest": {
		"request_id": allow, "mount": readMount, "checkpoint": allow, "discard_excluded": allow, "message": allow,
	},
	"DiscardRequest": {"request_id": allow, "mount": readMount, "delete_workspace": allow},
	"RescueRequest":  {"request_id": allow, "mount": writeMount, "name": writeName, "message": allow},
	"RestoreRequest": {
		"request_id": allow, "mount": writeMount, "ref": readRefOrOwnCheckpoint, "message": allow, "mtimes": allow,
		"discard_excluded": allow, "file_paths": allow, "file_paths_bytes": allow,
	},
	"AdvanceRequest": {
		"request_id": allow, "mount": writeMount, "ref": readRef, "force": allow, "wait": allow, "message": allow,
		"git_settings": checkNested,
	},
	"GetProgressRequest": {"request_id": allow},
	// The catalog applies the token's patterns to a selection and to a listing.
	"DeleteRequest": {"request_id": allow, "name": writeName, "selector": allow, "older_than": allow},
	"ListWorkspacesRequest": {
		"selector": allow, "older_than": allow, "local": deny(operatorDenial), "page_size": allow, "page_token": allow,
	},
	"UpdateWorkspaceRequest": {
		"request_id": allow, "name": writeName, "labels": checkLabels, "remove_labels": checkLabels,
		"keep_last": allow, "ttl": allow, "protected": allow, "exclude": allow, "replace_exclude": allow,
	},
	"ListCheckpointsRequest": {"name": readName, "page_size": allow, "page_token": allow, "selector": allow},
	"ListEventsRequest":      {"cursor": allow, "name_patterns": readPatterns, "selector": allow},
	"StreamArchiveRequest":   {"ref": readRef},
	// A file path is one in a snapshot, which the host resolves without its own filesystem.
	"DiffRequest": {
		"old_ref": readRef, "new_ref": readRef, "page_size": allow, "page_token": allow, "file_paths": allow,
		"file_paths_bytes": allow, "stat": allow,
	},
	"StreamPatchRequest": {
		"old_ref": readRef, "new_ref": readRef, "file_paths": allow, "file_paths_bytes": allow, "max_bytes": allow,
	},
	"ListDirectoryRequest": {
		"ref": readRef, "file_path": allow, "file_path_bytes": allow, "page_size": allow, "page_token": allow,
	},
	"StreamFileRequest": {
		"ref": readRef, "file_path": allow, "file_path_bytes": allow, "offset": allow, "max_bytes": allow,
	},
	"UploadRequest": {
		"request_id": allow, "name": writeName, "git": allow, "revision": allow, "force": allow, "base": readRef,
		"message": allow, "workspace_options": checkNested, "detached": allow, "origin_url": allow, "data": allow,
		"revision_ref": allow, "head_branch": allow, "source_path": allow, "resolved_source_path": allow,
	},

	"WorkspaceOptions": {"labels": checkLabels, "keep_last": allow, "ttl": allow, "exclude": allow},
	// A job path is one in the job's container. The host only records it, unless it is to hold it.
	"MountOptions": {
		"owner": checkOwner, "max_bytes": allow, "autosave": allow, "control_socket": denyHostPath, "job_path": allow,
		"inherit_job_path": allow, "hold_job_path": denyHostPath, "prefetch": allow, "no_staging": allow,
		"copy_up": allow,
	},
	"GitSettings": {"defaults": allow, "overrides": allow, "attributes": allow},
}
