add_layer(bundle LAYERS manifest PACKAGES libcbor)
