package pause

import "golang.org/x/sys/unix"

// RestartInterruptedCall makes a stopped thread repeat a system call, such as epoll_wait, that any stop fails with
// EINTR. If a signal handler runs next, the kernel still returns EINTR.
func RestartInterruptedCall(tid int) {
	const codeSegment64, restartUnlessHandled = 0x33, 514 // __USER_CS and ERESTARTNOHAND
	var registers unix.PtraceRegs
	if unix.PtraceGetRegs(tid, &registers) != nil || registers.Cs != codeSegment64 {
		return
	}
	if call := int64(registers.Orig_rax); call >= 0 && call != unix.SYS_CLOSE && -registers.Rax == uint64(unix.EINTR) {
		registers.Rax = ^uint64(restartUnlessHandled - 1)
		_ = unix.PtraceSetRegs(tid, &registers) // It fails only if the thread was killed.
	}
}
