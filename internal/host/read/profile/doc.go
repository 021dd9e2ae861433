// Package profile learns which paths jobs access, and loads them ahead of later jobs, on any host. All of it is a hint:
// no job waits for it, and a wrong one costs a bounded amount of work. It holds paths, so it applies to every commit.
//
// A host's Service reports each job's misses of the kernel's caches to one Coordinator for the forked workspace, the
// source. The Coordinator uses them in two ways.
//
// A profile is the order of one job's misses. It stays in the Coordinator's memory, and the reply to a job that begins
// alike predicts the rest. That serves a job that already runs, whoever its owner is, and jobs of rare kinds.
//
// The hot set is what several jobs of a trunk have missed. The Coordinator's learner publishes it as hints, which reach
// every host and outlast all of them. There a warmer loads it before any job asks:
//
//	Key of the hint      Value                        Writer
//	trunk/ID/activity    its forks and their owners   the learner, while jobs fork the trunk
//	trunk/ID/hot         the hot set                  the learner, soon after it has grown
//	trunk/ID/hot/N       a recent addition to it      the learner, within milliseconds; it expires in a minute
//	trunk/ID/head        the name and the newest root the host of a job or a commit; VerifyHeads corrects it
//
// A host warms a trunk only while its activity and its head both exist. The learner forgets a trunk whose activity is
// deleted, so that key stands for the whole.
//
// A warmedTrunk holds the hot set as a list that only grows, and each of its views is a cursor into that list. There is
// a view for each owner, which fetches the blocks and fills the kernel's caches, or else one that only fetches. After a
// commit a view repeats only the accesses in the directories that have changed. warmer.mutex guards all of those, and
// is never held during a load.
//
// Views yield to jobs, so a job on a busy host cannot count on them. The hot set is therefore divided into groups, each
// of which one job has made hot. A job that misses in a group has the rest of it loaded at once, with no call to the
// Coordinator. Meanwhile JobLoads keeps the lower filesystem's predictor out of those directories.
package profile
