add_layer(manifest LAYERS security PACKAGES libcrypto)
# Sha256Hasher reads and restores intermediate states, which only the deprecated SHA256_* functions allow.
set_source_files_properties(hash_chain.cpp PROPERTIES COMPILE_DEFINITIONS OPENSSL_API_COMPAT=10101)
