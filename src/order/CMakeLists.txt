add_layer(order LAYERS manifest)
