add_layer(transport LAYERS format)
