package releasecheck

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"path"
	"regexp"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	pb "github.com/perkv/perkv/proto/perkvpb"
)

const (
	releasedFormatVersion = 2
	fileHeaderSize        = 16
)

// releasedPaths matches the files and directories of a node. The previous release would ignore a new one, and leave it stale.
var releasedPaths = regexp.MustCompile(`^/data/(LOCK|ballast|ballast-inodes|identity\.json|node-\d+(/(spare-|previous-)?` +
	`(log|engine|state|meta-members|meta-positions|stop-record|resumption|unverified-starts|removed))?)(\.tmp)?$`)

// newFileContent returns the message that the checksummed file called name holds, or nil.
func newFileContent(name string) proto.Message {
	return map[string]proto.Message{
		"state": &pb.MetaState{}, "meta-positions": &pb.LogPositions{}, "unverified-starts": &pb.LogPositions{},
		"stop-record": &pb.StopRecord{}, "resumption": &pb.ResumptionRecord{},
	}[name]
}

func (c *Checker) checkDisk(disk vfs.FS) error { return c.checkDirectory(disk, "/data") }

func (c *Checker) checkDirectory(disk vfs.FS, directory string) error {
	names, _ := disk.List(directory) // An empty disk has no data directory.
	for _, name := range names {
		filePath := path.Join(directory, name)
		var err error
		switch {
		case !releasedPaths.MatchString(filePath):
			return fmt.Errorf("the file %s is new", filePath)
		case strings.HasPrefix(name, "node-"):
			err = c.checkDirectory(disk, filePath)
		case name == "identity.json", newFileContent(name) != nil:
			err = c.checkFile(disk, filePath)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkFile ignores a file that a fault has corrupted.
func (c *Checker) checkFile(disk vfs.FS, filePath string) error {
	file, err := disk.Open(filePath)
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	var identity struct {
		FormatVersion uint32 `json:"format_version"`
	}
	message := newFileContent(path.Base(filePath))
	if message == nil && json.Unmarshal(data, &identity) == nil && identity.FormatVersion == releasedFormatVersion+1 && !c.isFinalizing.Load() {
		return fmt.Errorf("%s has format_version=%d", filePath, identity.FormatVersion)
	}
	if message == nil || len(data) < fileHeaderSize || binary.LittleEndian.Uint32(data) != crc32.ChecksumIEEE(data[4:]) {
		return nil
	}
	if formatVersion := binary.LittleEndian.Uint32(data[4:]); formatVersion != releasedFormatVersion && !c.isFinalizing.Load() {
		return fmt.Errorf("%s has format_version=%d", filePath, formatVersion)
	}
	if err := proto.Unmarshal(data[fileHeaderSize:], message); err != nil {
		return fmt.Errorf("%s: %w", filePath, err)
	}
	if state, isState := message.(*pb.MetaState); isState && c.isFinalizing.Load() {
		state.ClusterVersion = nil
	}
	if err := checkFields(message.ProtoReflect()); err != nil {
		return fmt.Errorf("%s: %w", filePath, err)
	}
	return nil
}
