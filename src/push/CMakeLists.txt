add_layer(push LAYERS transfer)
