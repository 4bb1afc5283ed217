add_layer(lab LAYERS api planning simulation)
