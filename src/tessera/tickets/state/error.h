#pragma once

#include <stdexcept>
#include <string>

namespace tessera::state {

// Any call that may touch the disk can throw one of these two. The host then stops the replica.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A checksum failed, or a file or record is missing. The files must be set aside.
class Damaged : public Error {
 public:
  using Error::Error;
};

// The disk is full or failing, or the files are of an unknown version. They may well be intact.
class DiskError : public Error {
 public:
  using Error::Error;
};

}  // namespace tessera::state
