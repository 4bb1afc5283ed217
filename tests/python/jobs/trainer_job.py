"""A Hugging Face job whose rotation keeps one checkpoint, and whose last rank saves its random state late."""

import os
import signal
import time
from pathlib import Path

import faults
import obt
import torch
import torch.distributed.checkpoint as dcp
from transformers import LlamaConfig, LlamaForCausalLM, Trainer, TrainerCallback, TrainingArguments

# Otherwise Trainer loads the optimizer to the device "cpu:0", which torch.load() rejects.
os.environ["ACCELERATE_TORCH_DEVICE"] = "cpu"
SIGTERM_STEP = int(os.environ.get("SIGTERM_STEP", -1))


class SlowTrainer(Trainer):
    def _save_rng_state(self, output_dir):
        faults.inject_write_faults(self.state.global_step)
        super()._save_rng_state(output_dir)

    def _save_optimizer_and_scheduler(self, output_dir):
        """Trainer nests DCP saves like this one with FSDP, which it supports only on accelerators."""
        super()._save_optimizer_and_scheduler(output_dir)
        dcp.save({f"rank{faults.get_rank()}": torch.ones(4)}, checkpoint_id=f"{output_dir}/shards")


class Recorder(TrainerCallback):
    step_count = 0
    last_save = None

    def on_step_begin(self, args, state, control, **_):
        self.record_last_save()
        self.step_count += 1

    def on_pre_optimizer_step(self, args, state, control, **_):
        # Only one rank's timer expires in this step, as happens when the ranks' signals are apart.
        if state.global_step + 1 == SIGTERM_STEP and faults.get_rank() == 1:
            os.kill(os.getpid(), signal.SIGTERM)
            time.sleep(4)

    def on_save(self, args, state, control, **_):
        self.last_save = state.global_step
        if faults.get_rank() == 1:
            Path(f"output/checkpoint-{state.global_step}/callback.txt").write_text("written by on_save")

    def record_last_save(self):
        if self.last_save:
            faults.record_checkpoint(f"output/checkpoint-{self.last_save}", self.last_save)
        self.last_save = None


torch.manual_seed(0)
configuration = LlamaConfig(
    vocab_size=64,
    hidden_size=32,
    intermediate_size=64,
    num_hidden_layers=1,
    num_attention_heads=2,
    attention_dropout=0.1,
)
model = LlamaForCausalLM(configuration)
arguments = TrainingArguments(
    output_dir="output",
    max_steps=faults.STEP_COUNT,
    save_steps=faults.SAVE_INTERVAL,
    save_total_limit=1,
    per_device_train_batch_size=2,
    learning_rate=0.01,
    use_cpu=True,
    ddp_backend="gloo",
    report_to=[],
    disable_tqdm=True,
    enable_jit_checkpoint=SIGTERM_STEP > 0,
)
rows = [{"input_ids": row, "labels": row} for row in torch.randint(64, (64, 16))]
recorder = Recorder()
trainer = SlowTrainer(model=model, args=arguments, train_dataset=rows, callbacks=[recorder])
faults.record_process_id()
trainer.train(resume_from_checkpoint=obt.restore())
recorder.record_last_save()
if faults.get_rank() == 0:
    Path("output/notes.txt").write_text("not part of the model")
    trainer.save_model()
    Path("output/config.json").write_text("overwritten in place")
faults.print_result(model.parameters(), recorder.step_count)
torch.distributed.destroy_process_group()
