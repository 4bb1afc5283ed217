add_layer(object_store LAYERS content PACKAGES libcurl libssl pugixml zlib)
