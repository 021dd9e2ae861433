# An emulated guest ended during its boot, and failed a full run

`TestOldKernels/6.12/pause0` failed after 12 s with an empty console, and qemu exited with 0. Its script prints the kernel's version first, so none of Tine's code had run.

**Cause.** Not found. A kernel panic at boot would look like this, since the guest then resets and prints no kernel message. It was seen once.

**Fix.** The guest's init prints a line just before the script. A guest that ends without that line boots again, at most twice. Any failure after it still fails the test at once. No test provokes such a boot.
