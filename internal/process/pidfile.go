// Package process deals with the operating system process: its pid file, memory limit, garbage collector and CPU time.
package process

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"
)

// LockPIDFile creates path, writes the pid to it and holds a POSIX record lock on it until the file is closed or the
// process ends. It waits up to timeout for another holder, which may be in the middle of exiting. The holder must not
// open the file again, because closing any descriptor of it releases the lock.
func LockPIDFile(path string, timeout time.Duration) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(timeout); ; time.Sleep(10 * time.Millisecond) {
		err = syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK})
		if !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EACCES) {
			break
		}
		if time.Now().After(deadline) {
			pid, _ := queryLockHolder(file)
			err = fmt.Errorf("it is in use by process %d", pid)
			break
		}
	}
	if err == nil {
		err = file.Truncate(0)
	}
	if err == nil {
		_, err = fmt.Fprintln(file, os.Getpid())
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}

// FindPIDFileHolder returns the pid of the other process that has locked path, or 0 if there is none. The answer comes
// from the kernel and not from the file's content, so it is never a stale or reused pid.
func FindPIDFileHolder(path string) (int, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	return queryLockHolder(file)
}

func queryLockHolder(file *os.File) (int, error) {
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock); err != nil {
		return 0, fmt.Errorf("query the lock on %s: %w", file.Name(), err)
	}
	if lock.Type == syscall.F_UNLCK {
		return 0, nil
	}
	if lock.Pid <= 0 {
		return 0, fmt.Errorf("%s is locked by a process on another host or in another pid namespace", file.Name())
	}
	return int(lock.Pid), nil
}
