# When a checkpoint is finished

## Problem

`obt watch` took a marker file as proof. Frameworks write that file inside a temporary directory (Orbax, some versions of Hugging
Face), beside the checkpoints (DeepSpeed, Megatron), or not at all (Lightning). Rotation then deletes files in directory order, so
the marker can outlive the weights. `tests/system/test_watch_frameworks.py` has the cases.

## Decisions

**The user names the framework.** Detection was rejected on paper: an unfinished Hugging Face checkpoint contains a finished
DeepSpeed or DCP one, which a recursive search would push.

**A tracker vouches for one checkpoint.** Treating everything older than the tracker as finished also pushes the remains of a
crashed save. Pushing only the named one loses checkpoints when the watcher was down. So earlier ones are pushed unless a file is
truncated, or their files are a strict subset of the named one's. That also skips, with a record, an unpushed checkpoint from before
a job gained ranks.

**Deletion is read from times, not remembered.** A list of files taken at first sight misses a directory that was already half
deleted. A directory that was modified after every file in it last changed has lost an entry. Writers also remove lock files, so
only a removal after a later checkpoint's completion, or over 2 s after the last write, counts. An editor's swap
file still caused a skip, so a checkpoint with the same file names as an untouched one counts as whole.

**Single files are checked by structure.** A settle time alone would push a crashed writer's file. ZIP has an end record, and
safetensors states its size. Only other formats use the settle time.

The rules for Orbax, DeepSpeed, Megatron, DCP and Lightning follow public copies of their saving code. The tests imitate the layouts, and do not run the frameworks.

## Markers that do not vouch for every rank

With the real frameworks and one delayed rank, three rules pushed broken checkpoints. DCP leaves the old `.metadata` in place while
it overwrites. DeepSpeed and Hugging Face let rank 0 write the marker without a barrier.

| Option | Result |
|---|---|
| Wait for a quiet time | Rejected on paper: a timeout would decide, and a killed rank is quiet for ever. |
| Compare with the previous checkpoint's files | Fails for the first one, and after a job changes its size. |
| Read the number of ranks from rank 0's pickle | Chosen. DeepSpeed stores `dp_world_size` and `mp_world_size`, and `training_args.bin` has `num_processes`. The encoder's tokenizer finds them without executing anything. |

A count cannot see a late rank's old file when one tag is saved again, so the state file keeps the last write time of each pushed name.
A tensor file that is newer than its marker shows an overwrite. The cost is that `cp -r`, which sets new times in directory order, can make a
whole checkpoint look unfinished; `watch` then names the file.

## One judgment for every layout

Testers found 16 faults in the rules above, most of them a check that one layout had and another lacked. [bugs/](bugs/) lists them. Now a rule only
describes a checkpoint, and one class judges it. This replaces the subset test and the keys of the earlier sections.

| Question | Evidence | Rejected |
|---|---|---|
| Is it the same checkpoint? | Names, sizes and times of the state files; with another inode, a checksum | The marker's time misses a copied marker. All files' times repeat a push for each `eval.json`. Times alone merge the files of two ranks. |
| How old is it? | The marker, or rank 0's last write | The last write of any file lets an evaluation reorder checkpoints. |
| Is a file after the marker an addition, or the next save? | The framework's names, or another checkpoint with the same older files | A rename leaves no trace: its ctime equals the mtime within one tick. |
| Is an overwritten rank file stale? | The previous save's record, `global_steps`, or a time nearer to the first save than to this one | "Older than rank 0's model states" needs a barrier between the two files, which DeepSpeed's source does not have. |
| Is equal content a copy? | Yes if it equals an older push, or keeps its times, and has that push's text files too | State files alone merge saves whose progress is in JSON, beside one shared binary file. A save that equals the newest push cannot make `latest` wrong, so it is pushed. |

# Commits replace the inference

Everything above describes `watch` up to 0.4.0, and is deleted.

## Problem

The rules had grown to 4,107 lines and 2,500 words, and left 12 known issues in which a broken checkpoint was archived or a good one omitted. Each fix of a
timestamp rule had opened another (`bugs/watch-*.md`). With real frameworks, `watch` also made one rank of a DCP save `latest`, and archived 1 of 10 checkpoints
under fast rotation. File times cannot show that a save has ended, so the job now [commits](outbox.md), and `watch` keeps only what content proves.

## What is kept, and why

| Question | Rule | Rejected |
|---|---|---|
| Order | The step in the name, for each directory | Per name pattern: `best-300` after `checkpoint-500` would become `latest`. Strictly higher: it omits `optimizer-5.pt` after `model-5.pt`. |
| Which number is the step? | Those after `epoch`, `step` or `iter`; otherwise all | The last number: Lightning and Keras append a loss. |
| A copy | An equal step with the checksum of an earlier commit | Equal content at any step: frozen weights may be saved unchanged. |
| A reused name | Its checksum differs from the commit's. Sizes and mtimes only spare that read. | The mtime alone: `touch` would report a loss. |
| A half-deleted or half-copied directory | It waits if its weights files are a strict subset of every sibling's. | A subset of the last commit's: a job that stops saving its optimizer would never be pushed again. With siblings, the next save releases it. |
| A settle time | None | It only shrinks the window in which a file follows the marker, and it loses checkpoints to fast rotation. Such a file is reported as a change. |
| MessagePack | The JSON library's parser | Our own seeking parser had 60 lines. The library reads the whole file, which was not measured. |
| ZIP | The end record, in 9 lines | libarchive, on paper: its seeking reader searches for an end record and need not find it at the very end. |

The scan checks the newest checkpoint first and commits the oldest first. Otherwise two saves that end during one scan would be seen as "unfinished, whole", and the
first would be refused for ever as a lower step.

## What no watcher can tell

A numbered name that is overwritten while no watcher runs, by a job that crashes between two whole files, looks like a checkpoint. So does the only checkpoint of a
directory whose user-defined marker was copied first. Both break the stated condition (written once, marker last), and only a commit removes the condition.

## State files

Versions 1 and 2 hashed a marker's mtime into a key, so the reader tries the mtime of each file and needs none of the old rules. Versions 3 and 4 have names and
inode identities. The last step comes from the last push, not the highest: a second job in one directory must continue. For a push that was accepted but not
recorded, recomputing the old idempotency key would have kept the old definition of state files. The conversion asks the node by name and compares SHA-256 instead.

## Failures

- The seeded test, run with 24 seeds for each framework, found a DCP `.metadata` that was cut after the dot of `.distcp`, which is also a pickle's last opcode. It is now tokenized.
- That test's first oracle called a DeepSpeed save unfinished if it crashed just before its tracker. It has every rank's file, and is rightly pushed once the tracker passes it.
- An idle watcher recreated its outbox's lock file, so a launcher's `rmtree` of the directory failed. And it forgot its commits with the state file, while their half-deleted files were still there.
- The new type `CommitRecord` had the name of one in the publication log. The linker merged their inline members, and archive nodes crashed in unrelated code.
