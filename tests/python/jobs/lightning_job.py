"""A Lightning job whose rotation keeps one checkpoint. VARIANT selects how it starts and saves."""

import importlib
import os
import signal
import time

import faults
import obt
import torch

VARIANT = os.environ.get("VARIANT", "")
lightning = importlib.import_module("pytorch_lightning" if "standalone" in VARIANT else "lightning.pytorch")


class Model(lightning.LightningModule):
    step_count = 0

    def __init__(self):
        super().__init__()
        self.layers = faults.build_model()

    def configure_model(self):
        if "sharded" in VARIANT:
            torch.distributed.fsdp.fully_shard(self.layers, mesh=self.device_mesh["data_parallel"])

    def configure_optimizers(self):
        return torch.optim.AdamW(self.parameters(), lr=0.01)

    def on_train_start(self):
        faults.record_process_id()

    def training_step(self, *_):
        self.step_count += 1
        if "sigterm" in VARIANT and self.step_count == 3:
            os.killpg(0, signal.SIGTERM)
        batch = faults.generate_batch(self.global_step)
        return (self.layers(batch) - batch).square().mean()

    def on_save_checkpoint(self, checkpoint):
        faults.inject_write_faults(self.global_step)

    def on_train_end(self):
        tensors = [tensor.full_tensor() if "sharded" in VARIANT else tensor for tensor in self.parameters()]
        faults.print_result(tensors, self.step_count)


class InPlaceWriter(lightning.plugins.io.TorchCheckpointIO):
    """Overwrites a file in place, after the next steps have had time to run."""

    def save_checkpoint(self, checkpoint, path, storage_options=None):
        time.sleep(0.7)
        os.makedirs(os.path.dirname(path), exist_ok=True)
        torch.save(checkpoint, path)
        if os.path.basename(path) != ".temp.ckpt" and not os.path.exists(
            f"expected/{checkpoint['global_step']}"
        ):
            faults.record_checkpoint(path, checkpoint["global_step"])


class RecordingCheckpoint(lightning.callbacks.ModelCheckpoint):
    def _save_checkpoint(self, trainer, filepath):
        super()._save_checkpoint(trainer, filepath)
        if "async" not in VARIANT and not os.path.exists(f"expected/{trainer.global_step}"):
            faults.record_checkpoint(filepath, trainer.global_step)


if __name__ == "__main__":
    strategy = "ddp_spawn" if "spawn" in VARIANT else "ddp"
    if "sharded" in VARIANT:
        strategy = lightning.strategies.ModelParallelStrategy(data_parallel_size=2, tensor_parallel_size=1)
    callback = RecordingCheckpoint(
        "output",
        "{step}",
        every_n_train_steps=faults.SAVE_INTERVAL,
        save_top_k=0 if "only_last" in VARIANT else 1,
        save_last=True,
        save_on_exception="sigterm" in VARIANT,
    )
    trainer = lightning.Trainer(
        accelerator="cpu",
        devices=1 if "sigterm" in VARIANT else 2,
        strategy=strategy,
        max_steps=faults.STEP_COUNT,
        callbacks=[callback],
        plugins=[lightning.plugins.io.AsyncCheckpointIO(InPlaceWriter())] if "async" in VARIANT else None,
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
    )
    loader = torch.utils.data.DataLoader(range(100))
    trainer.fit(Model(), loader, ckpt_path=obt.restore())
    if "export" in VARIANT:
        trainer.save_checkpoint("final.ckpt", weights_only=True)
