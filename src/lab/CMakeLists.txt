add_layer(lab LAYERS api simulation)
