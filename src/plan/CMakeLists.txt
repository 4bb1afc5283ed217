add_layer(plan LAYERS config)
