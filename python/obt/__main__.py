from .launcher import launch_job

launch_job()
