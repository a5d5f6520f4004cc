int create_event(const char* cluster_file);

int main(int argc, char** argv) { return argc == 2 ? create_event(argv[1]) : 2; }
