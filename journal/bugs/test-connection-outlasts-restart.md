# In the consensus tests, a request of a stopped server could reach a server that started later

`TestRestoreOnEachServerElectsNoLeader` failed once, in a full run at a load of about 150. An emptied server had the generation of a restored server that had been stopped and emptied before its own start, so it never joined the remaining one.

Only a handshake of that restored server can have carried the number. The tests keep one listener for each server across its restarts, and gave a request to whichever node ran when it was read.
A real server's connections end with its process, so this is a fault of the test's network. It now serves a connection only with the node that ran when it was made.

The cause comes from the log, and I did not make the failure repeat. No assertion changed.
