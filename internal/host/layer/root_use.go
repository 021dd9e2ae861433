package layer

// UseRoot calls use with a descriptor of the overlay's root, if the layer is mounted. No unmount starts meanwhile, so
// the descriptors that use opens cannot make one fail as busy. use must not block, and must close them.
func (l *Layer) UseRoot(use func(root int)) {
	_ = l.useMount(func() error { // A closed layer has no mount.
		if l.mount.IsOpen() {
			use(l.mount.GetDescriptor())
		}
		return nil
	})
}
