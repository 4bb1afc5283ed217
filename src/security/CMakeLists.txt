add_layer(security LAYERS platform PACKAGES libsodium openssl)
