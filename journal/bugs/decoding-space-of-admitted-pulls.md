# Admitted pulls reserved too much decoding space, and pushes took it

Found by the `deadlines` tester, a model.

**How it showed.** Of twelve compressed pulls that used 57% of a disk, two were refused; 0.3.0 delivered all. A push took the space that an admitted pull needed for decoding, and that pull was late.

**Cause.** Each admitted pull held its decoding space from its admission, although they are decoded in turn. Pushes were accepted without regard to that space.

**Fix.** A pull takes its decoding space when its data is due, and pauses while an earlier one will free some. The node keeps the largest need of any admitted pull free, also of pushes.

**Cost.** While an admitted pull is being decoded, its space counts twice against pushes.

**Test.** `test_admitted_compressed_pulls_share_their_decoding_space` and `test_push_leaves_the_decoding_space_of_an_admitted_pull`.
