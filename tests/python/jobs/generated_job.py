"""A training job that is assembled from the options in the variable CASE. See generated_jobs.py."""

import json
import os
import signal
import threading
import types
from pathlib import Path

import obt
import torch
import torch.distributed as dist

CASE = types.SimpleNamespace(**json.loads(os.environ["CASE"]))
STEP_COUNT, SAVE_INTERVAL = 8, 2
RANK = int(os.environ.get("RANK", 0))


def build_model():
    torch.manual_seed(0)
    return torch.nn.Sequential(torch.nn.Linear(4, 8), torch.nn.Tanh(), torch.nn.Linear(8, 1))


def build_optimizer(model):
    return torch.optim.AdamW(model.parameters(), lr=0.01)


def compute_loss(model, step):
    return model(torch.full((4,), step / 8)).square().mean()


def wait_for_ranks():
    if dist.is_initialized():
        dist.barrier()


def run_step(model, optimizer, step):
    optimizer.zero_grad()
    compute_loss(model, step).backward()
    wait_for_ranks()  # As the reduction of the gradients would.
    optimizer.step()


def kill_job(point, step):
    if CASE.kill_point == point and step == 6 and "SHOULD_KILL" in os.environ:
        wait_for_ranks()
        os.kill(os.getpid(), signal.SIGKILL)


def write_state(state, path, is_export=False):
    """Saves as a job with that framework does."""
    if CASE.framework == "fabric":
        import lightning

        lightning.Fabric(accelerator="cpu").save(
            f"{path}/state.ckpt" if CASE.layout == "atomic" else path, state
        )
    elif CASE.framework == "torch":
        with obt.checkpoint(path):
            os.makedirs(path, exist_ok=True)
            torch.save(state, f"{path}/state.ckpt")
    else:
        import torch.distributed.checkpoint as dcp

        if is_export:
            dcp.save(state, storage_writer=dcp.HuggingFaceStorageWriter(path))
        elif CASE.framework == "async_dcp":
            dcp.async_save(state, checkpoint_id=path).result()
        else:
            dcp.save(state, checkpoint_id=path)


def get_state(model, optimizer):
    if "dcp" not in CASE.framework:
        return {"model": model.state_dict(), "optimizer": optimizer.state_dict()}
    from torch.distributed.checkpoint.state_dict import get_state_dict

    return dict(zip(("model", "optimizer"), get_state_dict(model, optimizer), strict=True))


def write_progress(path, step):
    kill_job("during_save", step)
    if RANK == 0:
        torch.save({"step": step}, f"{path}/progress.pt")


def save_step(model, optimizer, step):
    """Returns a thread that the job runs after its next optimizer step, or None."""
    state = get_state(model, optimizer)
    path = "output/last" if "reused" in CASE.layout else f"output/step-{step}"
    if CASE.layout == "atomic":
        with obt.checkpoint(path):
            write_state(state, f"{path}.tmp")
            write_progress(f"{path}.tmp", step)
            wait_for_ranks()
            if os.environ.get("LOCAL_RANK", "0") == "0":
                os.rename(f"{path}.tmp", path)
    elif CASE.layout == "parts":
        write_state({"model": state["model"], "step": step}, f"{path}/model")
        kill_job("during_save", step)
        write_state({"optimizer": state["optimizer"]}, f"{path}/optimizer")
    elif "late" in CASE.layout or CASE.layout == "background":
        write_state(state, path)
        if CASE.layout == "background" and step > SAVE_INTERVAL:
            return threading.Thread(target=write_progress, args=[path, step])
        write_progress(path, step)
    else:
        kill_job("during_save", step)
        write_state(state | {"step": step}, path)
    return None


def load_step(model, optimizer, path):
    has_progress_file = Path(path, "progress.pt").exists()
    if "dcp" in CASE.framework:
        import torch.distributed.checkpoint as dcp
        from torch.distributed.checkpoint.state_dict import set_state_dict

        state = get_state(model, optimizer) | ({} if has_progress_file else {"step": 0})
        if CASE.layout == "parts":
            optimizer_state = {"optimizer": state.pop("optimizer")}
            dcp.load(optimizer_state, checkpoint_id=f"{path}/optimizer")
            dcp.load(state, checkpoint_id=f"{path}/model")
            state |= optimizer_state
        else:
            dcp.load(state, checkpoint_id=path)
        set_state_dict(model, optimizer, model_state_dict=state["model"], optim_state_dict=state["optimizer"])
    else:
        state = torch.load(Path(path, "state.ckpt") if os.path.isdir(path) else path)
        model.load_state_dict(state["model"])
        optimizer.load_state_dict(state["optimizer"])
    return (torch.load(f"{path}/progress.pt") if has_progress_file else state)["step"]


def write_extra(model, step):
    """Each has less than a step, or other weights."""
    if CASE.extra == "best":
        write_state({"model": model.state_dict()}, "output/lowest-loss")
    elif CASE.extra == "ema":
        average = {name: 0.5 * tensor for name, tensor in model.state_dict().items()}
        write_state({"model": average, "step": step}, f"output/average/step-{step}")
    elif CASE.extra == "periodic_export":
        write_state(model.state_dict(), f"output/weights-step-{step}", is_export=True)


def run_own_loop():
    model = build_model()
    optimizer = build_optimizer(model)
    if CASE.extra == "conversion":
        write_state({"model": model.state_dict(), "step": 0}, "base")
    path = obt.restore()
    first_step = load_step(model, optimizer, path) if path else 0
    writer = None
    for step in range(first_step + 1, STEP_COUNT + 1):
        run_step(model, optimizer, step)
        if writer:
            writer.start()
            writer.join()
        writer = save_step(model, optimizer, step) if step % SAVE_INTERVAL == 0 else None
        if step % SAVE_INTERVAL == 0 and not writer:
            write_extra(model, step)
        kill_job("after_save", step)
    if writer:
        writer.start()
    else:
        # As torchtitan does, under the name of a step.
        write_state(model.state_dict(), f"output/step-{STEP_COUNT + 1}", is_export=True)
    return model, first_step


def run_lightning():
    import lightning

    class Module(lightning.LightningModule):
        step_count = 0

        def __init__(self):
            super().__init__()
            self.model = build_model()

        def configure_optimizers(self):
            return build_optimizer(self.model)

        def training_step(self, *_):
            kill_job(CASE.kill_point, self.global_step)
            self.step_count += 1
            return compute_loss(self.model, self.global_step + 1)

    callbacks = [
        lightning.pytorch.callbacks.ModelCheckpoint("output", every_n_train_steps=SAVE_INTERVAL),
        lightning.pytorch.callbacks.ModelCheckpoint(
            "weights", monitor="step", mode="max", every_n_train_steps=SAVE_INTERVAL, save_weights_only=True
        ),
    ]
    trainer = lightning.Trainer(accelerator="cpu", max_steps=STEP_COUNT, callbacks=callbacks, logger=False)
    module = Module()
    if CASE.extra == "conversion":
        trainer.strategy.connect(module)
        trainer.save_checkpoint("base.ckpt")
    trainer.fit(module, torch.utils.data.DataLoader(range(100)), ckpt_path=obt.restore())
    lightning.Fabric(accelerator="cpu").save("model.ckpt", {"model": module.model})
    return module.model, STEP_COUNT - module.step_count


def run_trainer():
    import torch.distributed.checkpoint as dcp
    import transformers

    class Module(torch.nn.Module):
        step_count = 0

        def __init__(self):
            super().__init__()
            self.model = build_model()

        def forward(self, value):
            kill_job(CASE.kill_point, trainer.state.global_step)
            self.step_count += 1
            return {"loss": compute_loss(self.model, trainer.state.global_step + 1)}

    class Callback(transformers.TrainerCallback):
        def on_save(self, args, state, control, **_):
            dcp.save({"model": module.model.state_dict()}, checkpoint_id=f"average/step-{state.global_step}")
            if CASE.layout == "renamed" and args.should_save:
                os.rename(f"output/checkpoint-{state.global_step}", f"output/step-{state.global_step}")

    arguments = transformers.TrainingArguments(
        "output",
        max_steps=STEP_COUNT,
        save_steps=SAVE_INTERVAL,
        use_cpu=True,
        report_to=[],
        max_grad_norm=0,
        lr_scheduler_type="constant",
        save_on_each_node=True,
        ddp_backend="gloo" if dist.is_initialized() else None,
    )
    module = Module()
    trainer = transformers.Trainer(
        module,
        arguments,
        train_dataset=[{"value": 0}] * 256,
        callbacks=[Callback()],
        optimizers=(build_optimizer(module), None),
    )
    trainer.train(resume_from_checkpoint=obt.restore())
    trainer.save_model("model")
    return module.model, STEP_COUNT - module.step_count


def main():
    if "WORLD_SIZE" in os.environ:
        dist.init_process_group("gloo")
    model, first_step = {"lightning": run_lightning, "trainer": run_trainer}.get(
        CASE.framework, run_own_loop
    )()
    expected_model = build_model()
    optimizer = build_optimizer(expected_model)
    for step in range(1, STEP_COUNT + 1):
        run_step(expected_model, optimizer, step)
    torch.testing.assert_close(model.state_dict(), expected_model.state_dict())
    print(f"\nRESULT first_step={first_step}\n", end="")
    if dist.is_initialized():
        dist.destroy_process_group()


main()
