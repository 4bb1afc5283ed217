# Exports were steps, and the pickled checkpoint was an export

Found by a model that tested the step rules, with `torch.save({"model": model, "optimizer": optimizer})` and with `pickle.dump()`, beside exports of `model.state_dict()`.

**Cause.** The reader saw no keys inside a pickled object, and none in a plain pickle. So the larger save seemed to lack the export's keys. Every test saved state dicts.

**Fix.** A pickled module or optimizer has the keys of its state dict. A plain pickle is still not read, because that would load all its tensors: it is compared with a save without optimizer state by size, in both directions.

**Test.** `test_exports_do_not_displace_a_pickled_checkpoint`.
