# The main job against Valkey and etcd
