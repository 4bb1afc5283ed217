add_layer(content LAYERS manifest PACKAGES libarchive libzstd)
