"""Reads corpus/ and validation/ with the loader argv[1], and checks the samples of all ranks.

Each run is compared with the data set. Each resumed run is compared with the uninterrupted one.
"""

import json
import os
import sys
from pathlib import Path

import obt
import torch
from torch.utils.data import DataLoader

FRAMEWORK, WORKER_MODE = sys.argv[1:3]
WORKER_COUNT = 0 if WORKER_MODE == "none" else 2
IS_PERSISTENT = WORKER_MODE == "persistent"
LOADER_OPTIONS = {"batch_size": 4, "num_workers": WORKER_COUNT, "persistent_workers": IS_PERSISTENT}
RANK_COUNT = int(os.environ.get("WORLD_SIZE", 1))
SAMPLES = json.loads(os.environ["SAMPLES"])
EPOCH_COUNT = 2


def read_shard(path):
    return ({"sample": int(word)} for word in path.read_text().split())


def create_dataset(prefix="corpus"):
    return obt.ShardDataset(prefix, read_shard, seed=4)


def create_loader(dataset):
    return (
        dataset.create_loader(**LOADER_OPTIONS)
        if "loader" in FRAMEWORK
        else DataLoader(dataset, **LOADER_OPTIONS)
    )


def check_samples(batches, repetition_count=1):
    rank_batches = [batches] * RANK_COUNT
    if RANK_COUNT > 1:
        torch.distributed.all_gather_object(rank_batches, batches)
    samples = sorted(sample for batches in rank_batches for batch in batches for sample in batch)
    assert samples == sorted(SAMPLES * repetition_count), samples


def run_own_loop(dataset, first_epoch):
    loader = create_loader(dataset)
    for epoch in range(first_epoch, EPOCH_COUNT):
        dataset.set_epoch(epoch)
        for batch in loader:
            yield epoch, batch["sample"].tolist()


def check_own_loop():
    dataset, validation_loader = create_dataset(), create_loader(create_dataset("validation"))
    if RANK_COUNT > 1:
        torch.distributed.init_process_group("gloo")
    has_position = "loader" in FRAMEWORK or WORKER_COUNT == 0
    steps, states = [], []
    for step in run_own_loop(dataset, 0):
        steps.append(step)
        states += [dataset.state_dict()] if has_position else []
    epochs = [[batch for batch_epoch, batch in steps if batch_epoch == epoch] for epoch in range(EPOCH_COUNT)]
    for batches in epochs:
        check_samples(batches)
    assert RANK_COUNT * WORKER_COUNT == 4 or epochs[0] != epochs[1]  # Unless each reader has one shard.
    next(iter(validation_loader))
    for _ in range(2):
        check_samples([batch["sample"].tolist() for batch in validation_loader])
    for index, state in enumerate(states):
        dataset = create_dataset()
        dataset.load_state_dict(state)
        assert list(run_own_loop(dataset, steps[index][0])) == steps[index + 1 :], index


def check_lightning():
    import lightning

    class Model(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.layer = torch.nn.Linear(1, 1)
            self.batches, self.validation_batches = [], []

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), lr=0)

        def training_step(self, batch, _):
            self.batches.append(batch["sample"].tolist())
            return self.layer(batch["sample"].float()[:, None]).sum()

        def validation_step(self, batch, _):
            if not self.trainer.sanity_checking:
                self.validation_batches.append(batch["sample"].tolist())

    class Data(lightning.LightningDataModule):
        def __init__(self):
            super().__init__()
            self.dataset = create_dataset()

        def train_dataloader(self):
            return create_loader(self.dataset)

        def state_dict(self):
            return self.dataset.state_dict() if "loader" not in FRAMEWORK and WORKER_COUNT == 0 else {}

        def load_state_dict(self, state):
            self.dataset.load_state_dict(state)

    def fit_model(checkpoint=None):
        model, data = Model(), Data()
        if not checkpoint:
            validation_dataset = create_dataset("validation")
            data.val_dataloader = lambda: create_loader(validation_dataset)
        saver = lightning.pytorch.callbacks.ModelCheckpoint(
            "output", "{step:02}", every_n_train_steps=1, save_top_k=-1
        )
        epoch_saver = lightning.pytorch.callbacks.ModelCheckpoint("epochs", "{epoch}", save_top_k=-1)
        lightning.Trainer(
            accelerator="cpu",
            devices=RANK_COUNT,
            strategy="ddp" if RANK_COUNT > 1 else "auto",
            max_epochs=EPOCH_COUNT,
            logger=False,
            enable_progress_bar=False,
            enable_model_summary=False,
            enable_checkpointing=not checkpoint,
            limit_val_batches=0 if checkpoint else None,
            callbacks=[] if checkpoint else [saver, epoch_saver],
        ).fit(model, datamodule=data, ckpt_path=checkpoint)
        return model

    model = fit_model()
    check_samples(model.batches, EPOCH_COUNT)
    check_samples(model.validation_batches, EPOCH_COUNT)
    if "loader" in FRAMEWORK or WORKER_COUNT == 0:
        checkpoints = sorted(Path("output").iterdir())
        assert len(checkpoints) == len(model.batches)
        for index, checkpoint in enumerate(checkpoints):
            assert fit_model(checkpoint).batches == model.batches[index + 1 :], index
        assert fit_model("epochs/epoch=0.ckpt").batches == model.batches[len(model.batches) // 2 :]


def check_trainer():
    from transformers import Trainer, TrainingArguments

    class Model(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.layer = torch.nn.Linear(1, 1)
            self.batches, self.validation_batches = [], []

        def forward(self, sample):
            (self.batches if self.training else self.validation_batches).append(sample.tolist())
            return {"loss": self.layer(sample.float()[:, None]).sum()}

    def train_model(dispatches_batches, checkpoint=None):
        step_count = len(SAMPLES) // 2 // RANK_COUNT
        arguments = TrainingArguments(
            output_dir=f"output-{dispatches_batches}",
            max_steps=step_count * (1 if checkpoint else EPOCH_COUNT),
            per_device_train_batch_size=2,
            per_device_eval_batch_size=2,
            use_cpu=True,
            report_to=[],
            ddp_backend="gloo" if RANK_COUNT > 1 else None,
            disable_tqdm=True,
            save_steps=step_count // 2,
            dataloader_num_workers=WORKER_COUNT,
            dataloader_persistent_workers=IS_PERSISTENT,
            accelerator_config={"dispatch_batches": dispatches_batches},
        )
        model = Model()
        # The persistent workers of an earlier Trainer may still have their streams.
        datasets = [
            obt.ShardDataset(
                prefix, read_shard, seed=4, stream=f"{prefix}-{dispatches_batches}-{bool(checkpoint)}"
            )
            for prefix in ("corpus", "validation")
        ]
        trainer = Trainer(model=model, args=arguments, train_dataset=datasets[0], eval_dataset=datasets[1])
        trainer.train(resume_from_checkpoint=checkpoint)
        return model, trainer, step_count

    for dispatches_batches in (None, False):
        model, trainer, step_count = train_model(dispatches_batches)
        check_samples(model.batches[:step_count])
        check_samples(model.batches[step_count:])
        for _ in range(2):
            trainer.evaluate()
        check_samples(model.validation_batches, 2)
    # Trainer resumes by skipping batches. It cannot load the optimizer of several CPU ranks.
    if RANK_COUNT == 1:
        resumed_model = train_model(False, f"output-False/checkpoint-{step_count // 2}")[0]
        assert resumed_model.batches == model.batches[step_count // 2 : step_count]


if __name__ == "__main__":
    {"trainer": check_trainer, "lightning": check_lightning}.get(FRAMEWORK.split("_")[0], check_own_loop)()
    if RANK_COUNT > 1:
        torch.distributed.barrier()
        torch.distributed.destroy_process_group()
