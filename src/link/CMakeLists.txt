add_layer(link LAYERS bundle plan LIBRARIES IPSec_MB)
