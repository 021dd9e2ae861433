/*
 * Forks and mounts of staged checkpoints. stage.pml covers how a pack gets from the servers to the store, so here that
 * is one step.
 *
 * Workspace 0 has the stored checkpoint 0, and workspace w + 1 is a fork of the head of workspace w. Each workspace may
 * publish one checkpoint with a staged pack, has keep_last 1, and may be deleted. Checkpoint 2w is the start of
 * workspace w, checkpoint 2w + 1 is the one that it publishes, and pack w belongs to that. One host mounts any head.
 * A recovery may lose any of the packs that are staged at that time.
 *
 * Properties:
 *   - Each pack of a head that a call may use is in the store, or is on the servers and in the catalog's list for it.
 *   - A mount reads every pack without the servers.
 *   - After a recovery, each workspace that remains has a head with all of its packs.
 *
 * The product of the bounds is too large, so the test has either three workspaces, or two and the mount.
 */
#ifndef WORKSPACE_COUNT
#define WORKSPACE_COUNT 3
#endif

#ifndef MOUNT_COUNT
#define MOUNT_COUNT 0
#endif

#define BIT(n) (1 << (n))
#define CONTAINS(a, b) (((a) & (b)) == (b))
#define NONE 255

/* The catalog. The first four are sets of workspaces, and has_staged stands for complete_sequence. */
byte created = 1, deleted, has_staged, has_lost;
/* The deleted workspaces among these keep their candidates. */
byte keeps_candidates;
/* For each workspace: the ancestors whose published checkpoint it depends on, and its head. */
byte sources[WORKSPACE_COUNT], head[WORKSPACE_COUNT];
/* The packs of each checkpoint, and the checkpoints that have a row. */
byte reach[2 * WORKSPACE_COUNT];
byte rows = 1;
byte staged, lost;
/* The workspaces whose head is from before the recovery. */
byte inherited;

/* Sets of packs. */
byte on_servers, in_store, host_copies;

/* The mount. needed is what it has yet to copy. */
byte mounted = NONE, needed;

hidden byte i, j, found, depended_on;

#define IS_LIVE(w) (created & ~deleted & BIT(w))
#define OWN_STAGED(w) (head[w] == 2 * (w) + 1 -> has_staged & BIT(w) : 0)
#ifdef IGNORE_SOURCES
#define STAGED_OWNERS(w) OWN_STAGED(w)
#else
#define STAGED_OWNERS(w) (OWN_STAGED(w) | sources[w])
#endif
#ifdef BUILD_ON_INHERITED
#define IS_USABLE(w) IS_LIVE(w)
#else
#define IS_USABLE(w) (IS_LIVE(w) && (STAGED_OWNERS(w) == 0 || !(inherited & BIT(w))))
#endif
#ifdef DROP_CANDIDATES_OF_DELETED
#define HOLDS_CANDIDATES(w) IS_LIVE(w)
#else
#define HOLDS_CANDIDATES(w) (IS_LIVE(w) || keeps_candidates & BIT(w))
#endif
#define IS_CANDIDATE(c) (HOLDS_CANDIDATES((c) / 2) && (has_staged & BIT((c) / 2) || sources[(c) / 2] != 0))
#define IS_INTACT(c) (rows & BIT(c) && IS_CANDIDATE(c) && CONTAINS(in_store, reach[c]))

inline update_keeps_candidates() {
	depended_on = 0;
	for (j : 0 .. WORKSPACE_COUNT - 1) { depended_on = depended_on | sources[j] }
	keeps_candidates = keeps_candidates & depended_on
}

/* The workspace w has no staged pack any more. */
inline release_dependents(w) {
	has_staged = has_staged & ~BIT(w);
	for (j : 0 .. WORKSPACE_COUNT - 1) {
		if
		:: has_lost & BIT(j)
		:: else -> sources[j] = sources[j] & ~BIT(w)
		fi
	}
	update_keeps_candidates()
}

inline fork(w) {
	created = created | BIT(w + 1); head[w + 1] = 2 * (w + 1); rows = rows | BIT(2 * (w + 1));
	reach[2 * (w + 1)] = reach[head[w]];
#ifdef LIST_PARENT_ONLY
	sources[w + 1] = OWN_STAGED(w);
#else
	sources[w + 1] = OWN_STAGED(w) | sources[w];
#endif
	keeps_candidates = keeps_candidates | (sources[w + 1] & ~deleted)
}

inline record_lost(w) {
	staged = staged & ~BIT(w); lost = lost | BIT(w); has_lost = has_lost | BIT(w);
#ifndef ROLL_BACK_OWNER_ONLY
	for (j : 0 .. WORKSPACE_COUNT - 1) { has_lost = has_lost | (sources[j] & BIT(w) -> BIT(j) : 0) }
#endif
	skip
}

/* The copy of the candidate takes the place of the start, and references that candidate's packs. */
inline roll_back(w) {
	found = NONE;
	for (i : 0 .. 2 * w + 1) {
#ifdef IGNORE_ANCESTORS
		found = (i / 2 == w && IS_INTACT(i) -> i : found)
#else
		found = ((i / 2 == w || sources[w] & BIT(i / 2)) && IS_INTACT(i) -> i : found)
#endif
	}
	if
	:: IS_LIVE(w) ->
		assert(found != NONE);
		reach[2 * w] = reach[found]; head[w] = 2 * w; rows = rows | BIT(2 * w); inherited = inherited & ~BIT(w)
	:: else
	fi;
	has_lost = has_lost & ~BIT(w); sources[w] = 0;
	release_dependents(w)
}

#define LOST_DEPENDENT_IF(w, d) ((d) < WORKSPACE_COUNT && has_lost & BIT(d) && sources[(d) % WORKSPACE_COUNT] & BIT(w))
#ifdef ROLL_BACK_ANCESTOR_FIRST
#define HAS_LOST_DEPENDENT(w) false
#else
#define HAS_LOST_DEPENDENT(w) (LOST_DEPENDENT_IF(w, 1) || LOST_DEPENDENT_IF(w, 2) || LOST_DEPENDENT_IF(w, 3))
#endif
#ifdef COLLECT_CANDIDATES
#define IS_HELD(c) (IS_LIVE((c) / 2) && head[(c) / 2] == (c))
#else
#define IS_HELD(c) ((IS_LIVE((c) / 2) && head[(c) / 2] == (c)) || IS_CANDIDATE(c))
#endif

proctype workspace(byte self) {
end:	do
	/* A writer has mounted the start, which was usable then. The recovery has fenced every earlier one. */
	:: d_step { IS_USABLE(self) && head[self] == 2 * self && !((staged | lost | in_store) & BIT(self)) ->
		head[self]++; rows = rows | BIT(head[self]); reach[head[self]] = reach[2 * self] | BIT(self);
		staged = staged | BIT(self); on_servers = on_servers | BIT(self); has_staged = has_staged | BIT(self);
		inherited = inherited & ~BIT(self) }
	:: d_step { self + 1 < WORKSPACE_COUNT && IS_USABLE(self) && !(created & BIT(self + 1)) -> fork(self) }
	:: d_step { IS_LIVE(self) -> deleted = deleted | BIT(self) }
	:: d_step { staged & on_servers & BIT(self) ->
		in_store = in_store | BIT(self); on_servers = on_servers & ~BIT(self); staged = staged & ~BIT(self);
		if
		:: has_lost & BIT(self)
		:: else -> release_dependents(self)
		fi }
	/* The collector. References and frontiers keep the packs of every row, which collect.pml checks. */
	:: d_step { rows & BIT(2 * self) && !IS_HELD(2 * self) -> rows = rows & ~BIT(2 * self) }
	:: d_step { rows & BIT(2 * self + 1) && !IS_HELD(2 * self + 1) -> rows = rows & ~BIT(2 * self + 1) }
	:: d_step { staged & ~on_servers & BIT(self) -> record_lost(self) }
	:: d_step { has_lost & BIT(self) && (staged & inherited) == 0 && !HAS_LOST_DEPENDENT(self) -> roll_back(self) }
	:: d_step { IS_USABLE(self) -> assert(CONTAINS(in_store | (STAGED_OWNERS(self) & on_servers), reach[head[self]])) }
	:: d_step { MOUNT_COUNT > 0 && mounted == NONE && IS_USABLE(self) ->
		mounted = reach[head[self]]; needed = STAGED_OWNERS(self) & staged }
	/* The host copies a pack from wherever it is by now. */
	:: d_step { needed & (on_servers | in_store) & BIT(self) ->
		needed = needed & ~BIT(self); host_copies = host_copies | BIT(self) }
#ifdef EVICT_COPY
	:: d_step { host_copies & BIT(self) -> host_copies = host_copies & ~BIT(self) }
#else
#ifdef DELETE_COPY_OF_LOST_PACK
	:: d_step { host_copies & ~staged & BIT(self) -> host_copies = host_copies & ~BIT(self) }
#else
	:: d_step { host_copies & ~staged & ~lost & BIT(self) -> host_copies = host_copies & ~BIT(self) }
#endif
#endif
	od
}

#ifdef MOUNT_BEFORE_COPY
#define MAY_RETURN true
#else
#define MAY_RETURN (needed == 0)
#endif

proctype host() {
	mounted != NONE && MAY_RETURN;
	assert(CONTAINS(in_store | host_copies, mounted))
}

proctype recovery() {
	byte kept;
	atomic {
		select(kept : 0 .. BIT(WORKSPACE_COUNT) - 1);
		on_servers = on_servers & kept; inherited = created; kept = 0
	}
}

init {
	atomic {
		for (i : 0 .. WORKSPACE_COUNT - 1) { run workspace(i) }
		run host(); run recovery()
	}
}
