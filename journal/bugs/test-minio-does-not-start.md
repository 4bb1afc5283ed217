# MinIO once exited before a system test began

Found in a run of the system tests without root, on a busy machine. The product was not at fault.

**Cause.** Not proven: the output was not kept, and 1,395 further starts did not repeat it. MinIO had not yet created its certificate directory. A trace shows one call
before that which can fail now and then: it listens on an ephemeral port, to choose one for its console.

**Fix.** The fixture passes a console port from its worker's own range. There is no test.

**That guess was wrong.** It happened again, with the output kept: "--console-address port cannot be same as --address port". With its browser off, MinIO ignores that option and assumes port 13333, which was among the tests' ports.
Starting it on that port repeats the error. The tests' ports now begin above it.
