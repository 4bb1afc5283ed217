add_layer(messaging LAYERS link store)
