package errcode

// Parts of messages by which a client tells apart errors of one Code, and sends its request in another form.
// They are part of the protocol.
const (
	// NoMountText is in the NotFound of a selector that matches no mount.
	NoMountText = "is neither a workspace mounted on this host nor a path inside one"
	// FirstSelectorText precedes the quoted selector of a request's first try, in the InvalidArgument of a repetition
	// that differs in nothing else.
	FirstSelectorText = "its first try selected the mount"
	// InvisibleCallerText is in the FailedPrecondition of a path whose meaning the daemon cannot look up.
	InvisibleCallerText = "the process that opened the connection has exited, or the daemon's PID namespace hides it"
)
