package errcode

// Parts of messages by which a client tells apart errors of one Code, and sends its request in another form.
// They are part of the protocol.
const (
	// MountLimitText is in the LimitExceeded of a host that has no room for another mount.
	MountLimitText = "this host has its limit of"
	// NoMountText is in the NotFound of a selector that matches no mount.
	NoMountText = "is neither a workspace mounted on this host nor a path inside one"
	// FirstSelectorText precedes the quoted selector of a request's first try, in the InvalidArgument of a repetition
	// that differs in nothing else.
	FirstSelectorText = "its first try selected the mount"
)
