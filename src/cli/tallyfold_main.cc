#include "cli/program.h"

int main(int argc, char** argv) { return tallyfold::RunProgram(argc, argv, {}); }
