add_layer(planning LAYERS routing PACKAGES erfa pugixml)
