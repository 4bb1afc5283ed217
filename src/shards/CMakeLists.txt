add_layer(shards LAYERS object_store)
