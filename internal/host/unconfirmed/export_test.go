package unconfirmed

// EncodeCopy returns the file in which release 0.2.0 kept the pack data.
func EncodeCopy(data []byte) []byte { return append(encodeHeader(data), data...) }
