add_layer(pull LAYERS transfer)
