# An advance gave `not_found` if its target was deleted or trimmed while it saved the mount

Found by a model tester, first under load. The target is resolved before the save, and pinned by name after it.

An earlier pin would keep the data but not the name, which the temporary workspace needs for its own pin. So the advance resolves
its ref again, up to three times, as a fork does. A ref that names a commit is also no longer bound to the workspace that held it
at a request id's first try.

Test: `TestAdvanceFindsATargetThatWasDeletedDuringItsSave`. The tester's reproduction passes.
