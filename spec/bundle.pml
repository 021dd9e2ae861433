/*
 * Bundles: many staged packs in one object of the store.
 *
 * The ids of the packs name one bundle, whose objects have the numbers from 1 on. A writer commits a number and its
 * members, PUTs the object, and records it. The members are staged packs, or in a compaction the registered packs of a
 * recorded object. A pack may go to a key of its own instead, and then never moves again.
 *
 * A PUT in doubt may make its object visible, and may then destroy that key. A DELETE may arrive at any later time.
 * The servers' copies are one set, since stage.pml covers their replication. One backup may be taken and restored.
 *
 * Properties:
 *   - Every registered pack is staged on the servers, or in the object that the catalog has recorded for it.
 *   - A reader that knows only a pack's id finds a live pack, however often it moves meanwhile.
 *   - The audit of the restored backup finds every pack.
 */
#ifndef PACK_COUNT
#define PACK_COUNT 2
#endif
/* The numbers of one generation of the catalog. */
#ifndef NUMBER_COUNT
#define NUMBER_COUNT 3
#endif
#ifndef WRITER_COUNT
#define WRITER_COUNT 1
#endif
#ifndef DOUBT_COUNT
#define DOUBT_COUNT 1
#endif
#ifndef RESTORE_COUNT
#define RESTORE_COUNT 0
#endif

#define BIT(index) (1 << (index))
#define LAST_NUMBER (NUMBER_COUNT * (RESTORE_COUNT + 1))
/* OWN_KEY stands for the packs' own keys in a location, and indexes their union in visible. */
#define OWN_KEY (LAST_NUMBER + 1)
#define CONTAINS(set, subset) (((set) & (subset)) == (subset))
#define FOR_PACKS(p) for (p : 0 .. PACK_COUNT - 1)
#define FOR_NUMBERS(n) for (n : 1 .. LAST_NUMBER)

typedef Catalog {
	/* Sets of packs. One that is registered and not live is deferred for the backup. */
	byte live, registered, staged;
	/* The bundle's row. Each registered pack that is not staged is in exactly one set of members. */
	byte used_count, open_numbers;
	byte members[OWN_KEY + 1];
	/* After the watermark, no row is created. */
	bool is_slot_closed
}

Catalog catalog, saved;
byte copies;
bool is_saved;
byte generation, doubt_count;
/* unaudited has the packs that the restored catalog has yet to find. */
byte unaudited;

/* The store. visible and in_doubt have sets of packs, and the other two sets of numbers. */
byte visible[OWN_KEY + 1], in_doubt[OWN_KEY + 1];
byte sent_deletions, recorded_deletions;

hidden byte i, packs_found;

inline copy_catalog(target, source) {
	target.live = source.live; target.registered = source.registered; target.staged = source.staged;
	target.used_count = source.used_count; target.open_numbers = source.open_numbers;
	target.is_slot_closed = source.is_slot_closed;
	for (i : 1 .. OWN_KEY) { target.members[i] = source.members[i] }
}

inline remove_members(packs) { for (i : 1 .. OWN_KEY) { catalog.members[i] = catalog.members[i] & ~(packs) } }

/* The servers drop their copies at once, which is the worst case. */
inline unstage(packs) {
	catalog.staged = catalog.staged & ~(packs); copies = copies & ~(packs); unaudited = unaudited & ~(packs)
}

/* packs_found becomes the packs of set[first] to set[OWN_KEY]. */
#define FIND_UNION(set, first) packs_found = 0; for (i : first .. OWN_KEY) { packs_found = packs_found | set[i] }

proctype pack(byte self) {
	d_step { generation == 0 ->
		copies = copies | self;
		catalog.live = catalog.live | self; catalog.registered = catalog.registered | self;
		catalog.staged = catalog.staged | self }
	d_step { catalog.live & self && unaudited == 0 ->
		catalog.live = catalog.live & ~self;
		if
		:: !(is_saved && saved.live & self) ->
			catalog.registered = catalog.registered & ~self; unstage(self); remove_members(self)
		:: else
		fi }
}

#ifdef REUSE_NUMBERS_AFTER_RESTORE
#define NUMBER_BASE 0
#else
#define NUMBER_BASE (generation * NUMBER_COUNT)
#endif
#ifdef COMPACT_WITHOUT_DEFERRED
#define KEPT_PACKS catalog.live
#else
#define KEPT_PACKS catalog.registered
#endif
#define HAS_ROW (catalog.used_count > 0)
#define MAY_BEGIN (number == 0 && catalog.used_count < NUMBER_COUNT && (HAS_ROW || !catalog.is_slot_closed))

inline begin_object(packs) {
	selected = packs; number = NUMBER_BASE + catalog.used_count + 1; own_generation = generation;
	catalog.open_numbers = catalog.open_numbers | BIT(number);
#ifndef COMMIT_NUMBER_AFTER_PUT
	catalog.used_count++
#endif
}

inline end_object() { number = 0; selected = 0; source = 0; own_generation = 0; is_confirmed = false }

inline record_object() {
#ifdef COMMIT_NUMBER_AFTER_PUT
	catalog.used_count++;
#endif
	catalog.open_numbers = catalog.open_numbers & ~BIT(number);
	selected = selected & catalog.registered;
#ifndef RECORD_LOWER_NUMBER
	FIND_UNION(catalog.members, number + 1); selected = selected & ~packs_found;
#endif
	remove_members(selected);
#ifdef COMPACT_WITHOUT_DEFERRED
	catalog.members[source] = 0;
#endif
	catalog.members[number] = selected;
	unstage(selected)
}

#ifdef RECORD_CLOSED_NUMBER
#define MAY_RECORD (own_generation == generation)
#else
#define MAY_RECORD (own_generation == generation && catalog.open_numbers & BIT(number))
#endif
#define MAY_COMPACT(n) (MAY_BEGIN && (n) <= LAST_NUMBER && unaudited == 0 && catalog.members[n] & KEPT_PACKS)
#define COMPACT(n) d_step { MAY_COMPACT(n) -> source = n; begin_object(catalog.members[n] & KEPT_PACKS) }
#define STAGED_COPIES (catalog.staged & copies)

/* A writer has its members' bytes from the beginning. The model loses nothing by that, since a failed read ends it. */
proctype writer() {
	byte number, selected, source, own_generation;
	bool is_confirmed;
end:	do
	:: d_step { MAY_BEGIN && STAGED_COPIES != 0 -> begin_object(STAGED_COPIES) }
	/* An overflow leaves packs for the next number. */
	:: d_step { MAY_BEGIN && STAGED_COPIES & 1 -> begin_object(1) }
	:: COMPACT(1) :: COMPACT(2) :: COMPACT(3)
	/* The audit copies what it has found. */
	:: d_step { MAY_BEGIN && unaudited != 0 -> begin_object(unaudited) }
	:: d_step { number != 0 && !is_confirmed -> visible[number] = selected; is_confirmed = true }
	:: d_step { number != 0 && !is_confirmed && doubt_count < DOUBT_COUNT ->
		doubt_count++; in_doubt[number] = selected; end_object() }
#ifdef TRUST_VISIBLE_OBJECT
	:: d_step { number != 0 && !is_confirmed -> in_doubt[number] = selected; visible[number] = selected; is_confirmed = true }
#endif
	:: d_step { is_confirmed && MAY_RECORD -> record_object(); end_object() }
	:: d_step { is_confirmed && !MAY_RECORD -> end_object() }
#ifdef DROP_BEFORE_RECORD
	:: d_step { is_confirmed && copies & selected -> copies = copies & ~selected }
#endif
#ifdef DELETE_BEFORE_RECORD
	:: d_step { is_confirmed && source != 0 -> sent_deletions = sent_deletions | BIT(source) }
#endif
	od
}

/* A key of its own is written as stage.pml shows, so here that is one step. */
proctype leader() {
end:	do
	:: d_step { !catalog.is_slot_closed -> catalog.is_slot_closed = true }
	/* The writers have timed out. */
	:: d_step { catalog.open_numbers != 0 -> catalog.open_numbers = 0 }
	:: d_step { catalog.registered & ~catalog.members[OWN_KEY] & 1 && (catalog.used_count == NUMBER_COUNT || !HAS_ROW) ->
		visible[OWN_KEY] = 1; remove_members(1); catalog.members[OWN_KEY] = 1;
		unstage(1) }
	:: d_step { HAS_ROW && catalog.open_numbers == 0 && unaudited == 0 ->
		packs_found = 0; FOR_NUMBERS(i) { packs_found = packs_found | catalog.members[i] }
#ifdef FORGET_ROW_BEFORE_WATERMARK
		catalog.used_count = (packs_found == 0 -> 0 : catalog.used_count)
#else
		catalog.used_count = (packs_found == 0 && catalog.is_slot_closed -> 0 : catalog.used_count)
#endif
	}
	od
}

#ifdef DELETE_OPEN_NUMBER
#define IS_CLOSED(n) true
#else
#define IS_CLOSED(n) (!(catalog.open_numbers & BIT(n)))
#endif
#ifdef COLLECT_BEFORE_AUDIT
#define MAY_COLLECT true
#else
#define MAY_COLLECT (unaudited == 0)
#endif

/* One object in the store, and the collector's decision about it. */
proctype object(byte number) {
end:	do
	:: d_step { in_doubt[number] != 0 && visible[number] != in_doubt[number] -> visible[number] = in_doubt[number] }
	:: d_step { in_doubt[number] != 0 -> visible[number] = 0; in_doubt[number] = 0 }
	:: d_step { sent_deletions & BIT(number) -> visible[number] = 0; sent_deletions = sent_deletions & ~BIT(number) }
	:: d_step { MAY_COLLECT && visible[number] != 0 && catalog.members[number] == 0 && IS_CLOSED(number) ->
		sent_deletions = sent_deletions | BIT(number);
#ifndef SKIP_DELETION_RECORD
		recorded_deletions = recorded_deletions | (is_saved && generation == 0 -> BIT(number) : 0)
#endif
	}
	od
}

/* The audit trusts an object that the row names, unless its deletion is recorded. */
inline start_audit() {
	unaudited = catalog.registered & ~catalog.members[OWN_KEY];
	FOR_NUMBERS(i) {
		if
		:: !(recorded_deletions & BIT(i)) -> unaudited = unaudited & ~(catalog.members[i] & visible[i])
		:: else
		fi
	}
#ifdef ADOPT_FOUND_OBJECT
	FOR_NUMBERS(i) {
		if
		:: unaudited & visible[i] && !(recorded_deletions & BIT(i)) ->
			packs_found = unaudited & visible[i]; catalog.members[i] = catalog.members[i] | packs_found;
			catalog.staged = catalog.staged & ~packs_found; unaudited = unaudited & ~packs_found
		:: else
		fi
	}
#endif
	remove_members(unaudited)
}

proctype backup() {
	d_step { RESTORE_COUNT > 0 && catalog.live != 0 -> copy_catalog(saved, catalog); is_saved = true;
		saved.used_count = 0; saved.open_numbers = 0; saved.is_slot_closed = false }
	/* A backup is complete once its staged packs are stored. */
	d_step { (saved.staged & catalog.staged) == 0 ->
		generation++; copy_catalog(catalog, saved); copies = 0; start_audit(); recorded_deletions = 0 }
}

#ifdef READ_DESCENDING
#define GET_PROBED(step) ((step) == OWN_KEY -> OWN_KEY : OWN_KEY - (step))
#else
#ifdef READ_OWN_KEY_SECOND
#define GET_PROBED(step) ((step) == 1 -> 1 : ((step) == 2 -> OWN_KEY : (step) - 1))
#else
#define GET_PROBED(step) (step)
#endif
#endif

/* It reads the first pack. A restore fences every mount, so that run has no reader. */
proctype reader() {
	byte step;
end:	do
	:: d_step { step == 0 && catalog.live & ~copies & 1 -> step = 1 }
	:: d_step { step > 0 && step <= OWN_KEY -> step = (visible[GET_PROBED(step)] & 1 -> 0 : step + 1) }
	:: d_step { step > OWN_KEY -> assert(!(catalog.live & 1)); step = 0 }
	od
}

active proctype monitor() {
end:	d_step {
		packs_found = catalog.staged & copies;
		for (i : 1 .. OWN_KEY) { packs_found = packs_found | catalog.members[i] & visible[i] }
		assert(CONTAINS(packs_found, catalog.registered & ~unaudited));
#ifdef AUDIT_NAMED_OBJECTS_ONLY
		packs_found = visible[OWN_KEY];
		FOR_NUMBERS(i) { packs_found = packs_found | saved.members[i] & visible[i] }
#else
		FIND_UNION(visible, 1);
#endif
		assert(CONTAINS(packs_found, unaudited)) }
}

init {
	byte index;
	atomic {
		FOR_PACKS(index) { run pack(BIT(index)) }
		FOR_NUMBERS(index) { run object(index) }
		for (index : 1 .. WRITER_COUNT) { run writer() }
		run leader(); run backup();
#if RESTORE_COUNT == 0
		run reader()
#endif
	}
}
