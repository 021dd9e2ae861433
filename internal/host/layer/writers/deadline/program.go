package deadline

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// mayWrite is MAY_WRITE, in the mask of a permission check, and FMODE_WRITE in a file's mode.
	mayWrite     = 2
	argumentSize = 8
	allowLabel   = "allow"

	// The programs keep these across helper calls.
	contextRegister    = asm.R6
	superblockRegister = asm.R7
	// keyOffset is where a program builds its key, relative to the frame pointer.
	keyOffset = -8
)

// hook is a security function of the kernel. Its subject is its first parameter that points to a structure of the
// type subject, and leads to a superblock.
type hook struct {
	function, subject string
	// conditions apply to the parameters after the subject, in order. The call is a write if all of them hold.
	conditions []condition
	// checksFileMode limits the hook to a file that is opened for writing.
	checksFileMode bool
	// isOptional is true if some supported kernels lack the function, and reach another hook or have no such write.
	isOptional bool
	// deletesEntry makes the program forget the superblock instead of checking its deadline.
	deletesEntry bool
	// moduleConditions, if set, replace conditions in the security module's function, which has other parameters.
	moduleConditions []condition
}

const (
	securityPrefix = "security_"
	// modulePrefix replaces securityPrefix in the name of the BPF security module's function for a hook.
	modulePrefix = "bpf_lsm_"
)

// selectModuleFunction returns the hook on the BPF security module's function, if that can reject the call.
func (h hook) selectModuleFunction() hook {
	if h.deletesEntry {
		return h
	}
	h.function = modulePrefix + strings.TrimPrefix(h.function, securityPrefix)
	if h.moduleConditions != nil {
		h.conditions = h.moduleConditions
	}
	return h
}

// hasSecurityModule reports whether the kernel calls the functions of the BPF security module. They can exist without.
func hasSecurityModule() bool {
	mount, err := fd.CreateMount("securityfs", unix.MOUNT_ATTR_RDONLY)
	if err != nil {
		return false
	}
	defer fd.Close(mount)
	modules, _ := os.ReadFile(fd.GetPath(mount) + "/lsm") // An empty list has no module.
	return slices.Contains(strings.Split(strings.TrimSpace(string(modules)), ","), "bpf")
}

// condition holds for a parameter whose bits in mask equal value.
type condition struct{ mask, value int32 }

var (
	isWrite        = []condition{{mayWrite, mayWrite}}
	isWriteMapping = []condition{{unix.PROT_WRITE, unix.PROT_WRITE}, {unix.MAP_SHARED, unix.MAP_SHARED}}
	// isWriteCommand holds for an ioctl whose direction, in the top two bits, is _IOC_WRITE alone.
	isWriteCommand = []condition{{-1 << 30, 1 << 30}}
)

var hooks = []hook{
	{function: "security_sb_delete", subject: "super_block", deletesEntry: true},
	// Device numbers are reused. The kernel skips a program that is preempted on the same processor, so a new
	// superblock deletes the entry for its number once more.
	{function: "security_sb_kern_mount", subject: "super_block", deletesEntry: true},
	// security_inode_permission would cover the next nine, but every component of every path on the machine calls it.
	{function: "security_file_open", subject: "file", checksFileMode: true},
	{function: "security_inode_create", subject: "inode"},
	{function: "security_inode_mknod", subject: "inode"},
	{function: "security_inode_mkdir", subject: "inode"},
	{function: "security_inode_symlink", subject: "inode"},
	{function: "security_inode_link", subject: "inode"},
	{function: "security_inode_rename", subject: "inode"},
	{function: "security_inode_unlink", subject: "inode"},
	{function: "security_inode_rmdir", subject: "inode"},
	// Writes, splices, copies and fallocate through an open descriptor, with io_uring too.
	{function: "security_file_permission", subject: "file", conditions: isWrite},
	{
		function: "security_mmap_file", subject: "file", conditions: isWriteMapping,
		moduleConditions: slices.Concat([]condition{{}}, isWriteMapping), // The requested protection comes first.
	},
	// Inode flags.
	{function: "security_file_ioctl", subject: "file", conditions: isWriteCommand},
	{function: "security_file_ioctl_compat", subject: "file", conditions: isWriteCommand, isOptional: true},
	{function: "security_inode_file_setattr", subject: "dentry", isOptional: true},
	// Size, mode, owner and times.
	{function: "security_inode_setattr", subject: "dentry"},
	{function: "security_inode_setxattr", subject: "dentry"},
	{function: "security_inode_removexattr", subject: "dentry"},
	{function: "security_inode_set_acl", subject: "dentry", isOptional: true},
	{function: "security_inode_remove_acl", subject: "dentry", isOptional: true},
}

// assembler takes the layout of the kernel's structures from its BTF. It keeps its first error.
type assembler struct {
	kernel       *btf.Spec
	instructions asm.Instructions
	err          error
}

func (a *assembler) emit(instructions ...asm.Instruction) {
	a.instructions = append(a.instructions, instructions...)
}

// loadField emits destination = source->field, for a source that points to the named structure.
func (a *assembler) loadField(destination, source asm.Register, structure, field string, size asm.Size) {
	var layout *btf.Struct
	if a.err == nil {
		a.err = a.kernel.TypeByName(structure, &layout)
	}
	if a.err != nil {
		return
	}
	member, isFound := findMember(layout, field)
	actualSize, _ := btf.Sizeof(member.Type) // It is 0 for a member that was not found.
	if !isFound || actualSize != size.Sizeof() {
		a.err = fmt.Errorf("the kernel's struct %s has no field %s of %d bytes", structure, field, size.Sizeof())
	}
	a.emit(asm.LoadMem(destination, source, int16(member.Offset.Bytes()), size))
}

// findMember also searches anonymous structures and unions. The result's offset is relative to parent.
func findMember(parent btf.Type, name string) (btf.Member, bool) {
	var members []btf.Member
	switch composite := btf.UnderlyingType(parent).(type) {
	case *btf.Struct:
		members = composite.Members
	case *btf.Union:
		members = composite.Members
	}
	for _, member := range members {
		if member.Name == name {
			return member, true
		}
		if member.Name != "" {
			continue
		}
		if inner, isFound := findMember(member.Type, name); isFound {
			inner.Offset += member.Offset
			return inner, true
		}
	}
	return btf.Member{}, false
}

// findSubject returns the index of the hook's subject, which differs between kernels.
func (h hook) findSubject(kernel *btf.Spec) (int16, error) {
	var function *btf.Func
	if err := kernel.TypeByName(h.function, &function); err != nil {
		return 0, err
	}
	prototype, _ := btf.As[*btf.FuncProto](function.Type)
	index := slices.IndexFunc(prototype.Params, func(parameter btf.FuncParam) bool {
		pointer, isPointer := btf.As[*btf.Pointer](parameter.Type)
		return isPointer && btf.UnderlyingType(pointer.Target).TypeName() == h.subject
	})
	if index < 0 || index+len(h.conditions) >= len(prototype.Params) {
		return 0, fmt.Errorf("%s has no struct %s followed by %d parameters", h.function, h.subject, len(h.conditions))
	}
	return int16(index), nil
}

// assemble returns the hook's program, which uses the map of deadlines.
func (h hook) assemble(kernel *btf.Spec, deadlines *ebpf.Map) (*ebpf.ProgramSpec, error) {
	subjectIndex, err := h.findSubject(kernel)
	if err != nil {
		return nil, err
	}
	a := &assembler{kernel: kernel}
	a.emit(asm.Mov.Reg(contextRegister, asm.R1))
	for index, required := range h.conditions {
		a.emit(
			asm.LoadMem(asm.R1, contextRegister, (subjectIndex+1+int16(index))*argumentSize, asm.DWord),
			asm.And.Imm32(asm.R1, required.mask),
			asm.JNE.Imm32(asm.R1, required.value, allowLabel),
		)
	}
	a.emit(
		asm.LoadMem(superblockRegister, contextRegister, subjectIndex*argumentSize, asm.DWord),
		asm.JEq.Imm(superblockRegister, 0, allowLabel), // An anonymous mapping has no file.
	)
	if h.checksFileMode {
		a.loadField(asm.R1, superblockRegister, "file", "f_mode", asm.Word)
		a.emit(asm.And.Imm(asm.R1, mayWrite), asm.JEq.Imm(asm.R1, 0, allowLabel))
	}
	a.loadSuperblock(h.subject)
	a.buildKey()
	a.emit(asm.LoadMapPtr(asm.R1, deadlines.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, keyOffset))
	spec := &ebpf.ProgramSpec{
		Name: "tine_deadline", Type: ebpf.Tracing, AttachType: ebpf.AttachModifyReturn, AttachTo: h.function,
		License: "Dual MIT/GPL", // The kernel lets only a GPL-compatible program read its structures.
	}
	if name, isInModule := strings.CutPrefix(h.function, modulePrefix); isInModule {
		spec.Type = ebpf.LSM
		spec.AttachType = ebpf.AttachLSMMac
		spec.AttachTo = name
	}
	if h.deletesEntry {
		spec.AttachType = ebpf.AttachTraceFEntry
		a.emit(asm.FnMapDeleteElem.Call())
	} else {
		a.emit(
			asm.FnMapLookupElem.Call(),
			asm.JEq.Imm(asm.R0, 0, allowLabel),
			asm.LoadMem(asm.R8, asm.R0, 0, asm.DWord),
			asm.FnKtimeGetBootNs.Call(),
			asm.JLT.Reg(asm.R0, asm.R8, allowLabel),
			asm.Mov.Imm(asm.R0, -int32(unix.EROFS)),
			asm.Return(),
		)
	}
	a.emit(asm.Mov.Imm(asm.R0, 0).WithSymbol(allowLabel), asm.Return())
	spec.Instructions = a.instructions
	return spec, a.err
}

// loadSuperblock replaces the subject in superblockRegister by its superblock.
func (a *assembler) loadSuperblock(subject string) {
	switch subject {
	case "dentry":
		a.loadField(superblockRegister, superblockRegister, "dentry", "d_sb", asm.DWord)
	case "file":
		a.loadField(superblockRegister, superblockRegister, "file", "f_inode", asm.DWord)
		fallthrough
	case "inode":
		// As on a read-only filesystem, sockets and FIFOs go on working.
		a.loadField(asm.R1, superblockRegister, "inode", "i_mode", asm.Half)
		a.emit(
			asm.And.Imm(asm.R1, unix.S_IFMT),
			asm.JEq.Imm(asm.R1, unix.S_IFSOCK, allowLabel),
			asm.JEq.Imm(asm.R1, unix.S_IFIFO, allowLabel),
		)
		a.loadField(superblockRegister, superblockRegister, "inode", "i_sb", asm.DWord)
	}
}

// buildKey stores the superblock's key at keyOffset, or allows the call if the superblock is no overlay.
func (a *assembler) buildKey() {
	a.loadField(asm.R1, superblockRegister, "super_block", "s_magic", asm.DWord)
	a.emit(asm.JNE.Imm(asm.R1, unix.OVERLAYFS_SUPER_MAGIC, allowLabel))
	a.loadField(asm.R1, superblockRegister, "super_block", "s_dev", asm.Word)
	a.emit(asm.StoreMem(asm.RFP, keyOffset, asm.R1, asm.DWord))
}
