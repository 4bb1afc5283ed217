add_layer(publication LAYERS order shards store)
