# A priority command was applied twice

Found by the `commands` tester, a model, at the start of the round: `old_priority_command_is_applied_twice`.

**How it showed.** The ground set priority 5, a user in orbit then set 9, and after the next contact both nodes showed 5.

**Cause.** Only an equal priority confirmed a command, so the gateway repeated it.

**Fix.** The node signs the nonce of the last applied command into the manifest. That confirms the command, and the node ignores a repetition.

**Cost.** About 12 bytes in such a manifest. For a node of 0.3.0 the gateway still compares priorities.

**Test.** `UnconfirmedPriorityDoesNotUndoALaterChangeInOrbit`.

**Since then.** [A versioned register](../priority-register.md) has replaced the nonces and confirmations.
