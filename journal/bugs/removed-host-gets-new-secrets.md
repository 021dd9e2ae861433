# The steps after a compromise prepared the store's new credentials for the compromised host

A model tester followed security.md. `cluster issue --all` renews every directory in `prod/nodes`, and the documented loop copies each to its machine. Only the steps for retiring a host said to delete that directory.

The steps after a compromise, and those for removing a server, now say so too. No test covers the wording. The tester's control run, which deletes the directory first, passes.
